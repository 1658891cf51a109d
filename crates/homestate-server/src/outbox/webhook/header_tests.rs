//! The headers that firewalls require, and those that proxies add.

use homestate_core::contract::Outcome;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpListener,
};

use crate::outbox::{Outbox, WebhookConfig, fixture::*};

#[tokio::test]
async fn a_request_has_a_user_agent_and_unrelated_headers_do_not_hide_a_success() {
    let many_headers: String = (0..1000).map(|index| format!("X-Trace-{index}: 1\r\n")).collect();
    for headers in ["Policy: a;\r\n b\r\n", "Server : old\r\n", "no colon\r\n", &many_headers] {
        let (receiver, household) = (Receiver::start(&[], None).await, Household::create());
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let config =
            WebhookConfig { url: format!("http://{}/", listener.local_addr().unwrap()), ..receiver.config.clone() };
        let answer_request = async {
            let (mut stream, mut head) = (listener.accept().await.unwrap().0, Vec::new());
            while !head.ends_with(b"\r\n\r\n") {
                head.push(stream.read_u8().await.unwrap());
            }
            stream
                .write_all(format!("HTTP/1.1 200 OK\r\n{headers}Content-Length: 0\r\n\r\n").as_bytes())
                .await
                .unwrap();
            let _ = stream.read_to_end(&mut Vec::new()).await;
            String::from_utf8(head).unwrap()
        };
        let outbox = Outbox::new(&[("book".to_owned(), config)].into()).unwrap();
        let (head, ()) = tokio::join!(answer_request, run_until_idle(&outbox, Link::new(&household, None, None)));
        assert!(head.contains("\r\nuser-agent: homestate/"), "{head}");
        assert_eq!(household.get_status().outcome, Some(Outcome::Succeeded), "{headers}");
    }
}
