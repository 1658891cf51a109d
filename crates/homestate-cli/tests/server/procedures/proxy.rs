//! Records and delays the admin requests of a command.

use tokio::{
    io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader},
    net::{TcpListener, TcpStream, tcp::OwnedReadHalf},
    sync::mpsc,
};

use super::*;

pub struct RecordedRequest {
    pub node: NodeId,
    pub text: String,
    pub is_held: bool,
}

/// A copy of the cluster directory whose HTTP addresses are proxies.
pub struct Proxy {
    directory: tempfile::TempDir,
    requests: mpsc::UnboundedReceiver<RecordedRequest>,
}

impl Proxy {
    /// A request that `should_hold` selects is recorded and never forwarded.
    pub async fn start(cluster: &Cluster, should_hold: impl Fn(&str) -> bool + Clone + Send + 'static) -> Self {
        let (directory, (sender, requests)) = (copy_operator_files(cluster), mpsc::unbounded_channel());
        let manifest_path = directory.path().join("cluster.toml");
        let mut manifest = std::fs::read_to_string(&manifest_path).unwrap();
        for node in cluster.processes.get_directory().get_nodes() {
            let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
            let (node, address, sender, should_hold) =
                (node.id, node.http_address.clone(), sender.clone(), should_hold.clone());
            manifest = manifest.replace(&format!("\"{address}\""), &format!("\"{}\"", listener.local_addr().unwrap()));
            tokio::spawn(async move {
                loop {
                    let (client_input, mut client_output) = listener.accept().await.unwrap().0.into_split();
                    let Ok(stream) = TcpStream::connect(&address).await else { continue };
                    let (mut node_input, mut node_output) = stream.into_split();
                    tokio::spawn(async move { tokio::io::copy(&mut node_input, &mut client_output).await });
                    let (sender, should_hold, mut input) =
                        (sender.clone(), should_hold.clone(), BufReader::new(client_input));
                    tokio::spawn(async move {
                        while let Some(text) = read_request(&mut input).await {
                            let is_held = should_hold(&text);
                            sender.send(RecordedRequest { node, text: text.clone(), is_held }).unwrap();
                            if !is_held {
                                node_output.write_all(text.as_bytes()).await.unwrap();
                            }
                        }
                    });
                }
            });
        }
        std::fs::write(manifest_path, manifest).unwrap();
        Self { directory, requests }
    }

    pub fn get_path(&self) -> &Path {
        self.directory.path()
    }

    pub fn list_requests(&mut self) -> Vec<RecordedRequest> {
        std::iter::from_fn(|| self.requests.try_recv().ok()).collect()
    }

    /// Starts the command, and kills it once one of its requests is held.
    pub async fn run_until_held(&mut self, arguments: &str) -> RecordedRequest {
        let mut command = tokio::process::Command::new(PROGRAM);
        command.args(arguments.split(' ')).arg("--cluster").arg(self.get_path());
        let mut child = command.kill_on_drop(true).spawn().unwrap();
        loop {
            tokio::select! {
                status = child.wait() => panic!("{arguments} ended with {status:?} before a request was held"),
                Some(request) = self.requests.recv() => if request.is_held { return request },
            }
        }
    }
}

async fn read_request(input: &mut BufReader<OwnedReadHalf>) -> Option<String> {
    let mut text = String::new();
    while !text.ends_with("\r\n\r\n") {
        input.read_line(&mut text).await.ok().filter(|length| *length > 0)?;
    }
    let length = text.lines().find_map(|line| line.strip_prefix("content-length: ")?.parse().ok());
    input.take(length.unwrap_or(0)).read_to_string(&mut text).await.ok().map(|_| text)
}
