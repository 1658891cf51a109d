//! A TCP proxy on loopback that is slow, cuts its connections, or speaks HTTP `CONNECT`.

use std::{
    io::{BufRead, BufReader, Read, Write},
    net::{Shutdown, TcpListener, TcpStream},
    sync::{
        Arc, Mutex,
        atomic::{AtomicBool, Ordering},
    },
    thread,
    time::Duration,
};

const SEGMENT_BYTES: usize = 1400;

#[derive(Clone, Debug, Default)]
pub struct Behavior {
    /// Taken in turn. With none, a connection starts with a `CONNECT` request that names its target.
    pub targets: Vec<String>,
    /// A connection ends once it has carried this much in either direction.
    pub max_connection_bytes: Option<usize>,
    /// Of each connection and direction.
    pub bytes_per_second: Option<f64>,
    /// Of each segment to the client. It is lost if the client has reached `max_connection_bytes` meanwhile.
    pub reply_delay: Option<Duration>,
}

#[derive(Clone, Debug, Default)]
pub struct Traffic {
    pub connection_count: usize,
    /// From and to the client.
    pub byte_counts: [usize; 2],
    /// The first segment from each client, after any `CONNECT` request.
    pub first_segments: Vec<Vec<u8>>,
    pub connect_requests: Vec<String>,
}

pub struct Proxy {
    pub address: String,
    behavior: Arc<Mutex<Behavior>>,
    traffic: Arc<Mutex<Traffic>>,
}

impl Proxy {
    pub fn start(behavior: Behavior) -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let address = listener.local_addr().unwrap().to_string();
        let proxy = Self { address, behavior: Arc::new(Mutex::new(behavior)), traffic: Arc::default() };
        let (behavior, traffic) = (proxy.behavior.clone(), proxy.traffic.clone());
        thread::spawn(move || {
            for (index, client) in listener.incoming().flatten().enumerate() {
                let (behavior, traffic) = (behavior.lock().unwrap().clone(), traffic.clone());
                traffic.lock().unwrap().connection_count += 1;
                thread::spawn(move || serve_client(client, index, &behavior, &traffic));
            }
        });
        proxy
    }

    pub fn set_behavior(&self, behavior: Behavior) {
        *self.behavior.lock().unwrap() = behavior;
    }

    pub fn take_traffic(&self) -> Traffic {
        std::mem::take(&mut self.traffic.lock().unwrap())
    }
}

fn serve_client(client: TcpStream, index: usize, behavior: &Behavior, traffic: &Mutex<Traffic>) -> std::io::Result<()> {
    let server = if behavior.targets.is_empty() {
        let lines = BufReader::new(&client).lines().map_while(Result::ok).take_while(|line| !line.is_empty());
        let request = lines.collect::<Vec<_>>().join("\n");
        let server = TcpStream::connect(request.split(' ').nth(1).unwrap_or_default())?;
        traffic.lock().unwrap().connect_requests.push(request);
        (&client).write_all(b"HTTP/1.1 200 OK\r\n\r\n")?;
        server
    } else {
        TcpStream::connect(&behavior.targets[index % behavior.targets.len()])?
    };
    let (ends, is_cut) = ([&client, &server], &AtomicBool::new(false));
    ends.iter().try_for_each(|end| end.set_nodelay(true))?;
    thread::scope(|scope| {
        for direction in 0..2 {
            scope.spawn(move || {
                let _ = forward_bytes(ends[direction], ends[1 - direction], direction, behavior, traffic, is_cut);
                is_cut.store(true, Ordering::Relaxed);
                // The target closes in turn, after it has read what was forwarded.
                let _ = ends[1 - direction].shutdown(Shutdown::Write);
            });
        }
    });
    Ok(())
}

fn forward_bytes(
    mut source: &TcpStream,
    mut target: &TcpStream,
    direction: usize,
    behavior: &Behavior,
    traffic: &Mutex<Traffic>,
    is_cut: &AtomicBool,
) -> std::io::Result<()> {
    let (mut buffer, mut total_bytes) = ([0; SEGMENT_BYTES], 0);
    loop {
        let limit = SEGMENT_BYTES.min(behavior.max_connection_bytes.unwrap_or(usize::MAX) - total_bytes);
        let byte_count = if limit == 0 { 0 } else { source.read(&mut buffer[..limit])? };
        if byte_count == 0 {
            return Ok(());
        }
        if let Some(rate) = behavior.bytes_per_second {
            thread::sleep(Duration::from_secs_f64(byte_count as f64 / rate));
        }
        if let Some(delay) = behavior.reply_delay.filter(|_| direction == 1) {
            thread::sleep(delay);
            if is_cut.load(Ordering::Relaxed) {
                return Ok(());
            }
        }
        let mut traffic = traffic.lock().unwrap();
        traffic.byte_counts[direction] += byte_count;
        if direction == 0 && total_bytes == 0 {
            traffic.first_segments.push(buffer[..byte_count].to_vec());
        }
        drop(traffic);
        target.write_all(&buffer[..byte_count])?;
        total_bytes += byte_count;
    }
}
