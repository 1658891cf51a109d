use std::io::ErrorKind;

use rustls::{
    AlertDescription,
    ContentType::{self, Alert, ApplicationData, ChangeCipherSpec, Handshake, Unknown},
};
use tokio::io::{AsyncReadExt, AsyncWriteExt, DuplexStream};

use super::{
    super::{cipher::OVERHEAD_BYTES, session::MAX_DATALESS_RECORD_COUNT},
    TlsStream,
};
use crate::{Acceptor, CertificateAuthority, Connector, Protocol};

async fn connect_pair(pipe_bytes: usize) -> (TlsStream<DuplexStream>, TlsStream<DuplexStream>) {
    let node = CertificateAuthority::generate().unwrap().issue_node_credentials(1, &[]).unwrap();
    let (connector, acceptor) =
        (Connector::for_node(&node, Protocol::Proxy).unwrap(), Acceptor::for_node(&node).unwrap());
    let (client, server) = tokio::io::duplex(pipe_bytes);
    let (connected, accepted) = tokio::join!(connector.connect(client), acceptor.accept(server));
    (connected.unwrap().stream, accepted.unwrap().stream)
}

async fn send_record(sender: &mut TlsStream<DuplexStream>, content_type: ContentType, content: &[u8]) {
    let mut record = vec![0; content.len() + OVERHEAD_BYTES];
    sender.session.sending.seal_record(content_type, content, &mut record);
    sender.stream.write_all(&record).await.unwrap();
}

#[tokio::test]
async fn each_side_replaces_an_exhausted_key() {
    let (client, server) = connect_pair(1 << 20).await;
    let mut streams = [client, server];
    for _ in 0..4 {
        let [sender, receiver] = &mut streams;
        sender.session.sending.skip_records(2);
        receiver.session.receiving.skip_records(2);
        let (expected, mut actual) = (vec![7; 100_000], vec![0; 100_000]);
        sender.write_all(&expected).await.unwrap();
        receiver.read_exact(&mut actual).await.unwrap();
        assert!(actual == expected && !sender.session.sending.is_exhausted());
        streams.reverse();
    }
}

#[tokio::test]
async fn an_invalid_sequence_of_authentic_records_ends_the_connection_after_the_data_before_it() {
    let cases: [&[(_, &[u8])]; 10] = [
        &[(ChangeCipherSpec, &[1])],
        &[(Unknown(0), &[0, 0])],
        &[(Alert, &[2])],
        &[(Alert, &[2, 40])],
        &[(Handshake, &[])],
        &[(Handshake, &[24, 0, 0, 1, 2])],
        &[(Handshake, &[24, 0, 0, 1, 0, 24])],
        &[(Handshake, &[24, 0]), (ApplicationData, &[1])],
        &[(Handshake, &[4, 255, 0, 0])],
        &[(Handshake, &[4, 0, 0, 0])],
    ];
    for records in cases {
        let (mut client, mut server) = connect_pair(1 << 20).await;
        for (content_type, content) in [&[(ApplicationData, &[][..]), (ApplicationData, &[7])], records].concat() {
            send_record(&mut client, content_type, content).await;
        }
        client.write_u8(8).await.unwrap();
        assert_eq!(server.read_u8().await.unwrap(), 7);
        assert_eq!(server.read_u8().await.unwrap_err().kind(), ErrorKind::InvalidData, "{records:?}");
    }
}

#[tokio::test]
async fn a_replayed_or_oversized_record_is_refused() {
    let mut record = [0; 1 + OVERHEAD_BYTES];
    for is_replayed in [true, false] {
        let (mut client, mut server) = connect_pair(1 << 20).await;
        client.session.sending.seal_record(ApplicationData, &[7], &mut record);
        let following = if is_replayed { &record[..] } else { &[23, 3, 3, 255, 255] };
        client.stream.write_all(&[&record, following].concat()).await.unwrap();
        assert_eq!(server.read_u8().await.unwrap(), 7);
        assert_eq!(server.read_u8().await.unwrap_err().kind(), ErrorKind::InvalidData);
    }
}

#[tokio::test]
async fn bytes_arrive_in_order_and_an_idle_connection_has_no_buffer() {
    for (pipe_bytes, read_bytes) in [(7, 100_000), (5000, 3), (1 << 21, 4096), (1 << 21, 1 << 20)] {
        let (mut sender, mut receiver) = connect_pair(pipe_bytes).await;
        for byte_count in [1, 1301, 700_000.min(pipe_bytes * 1000), 10] {
            let expected: Vec<u8> = (0..byte_count).map(|index| (index % 251) as u8).collect();
            let mut actual = vec![0; byte_count];
            let send = async { sender.write_all(&expected).await.and(sender.flush().await).unwrap() };
            let receive = async {
                for chunk in actual.chunks_mut(read_bytes) {
                    receiver.read_exact(chunk).await.unwrap();
                }
            };
            tokio::join!(send, receive);
            assert!(actual == expected, "pipe_bytes {pipe_bytes}, byte_count {byte_count}");
            let get_capacity = |stream: &TlsStream<_>| {
                stream.unprocessed_input.capacity() + stream.plaintext.capacity() + stream.session.output.capacity()
            };
            assert_eq!([&sender, &receiver].map(get_capacity), [0, 0]);
        }
    }
}

#[tokio::test]
async fn consecutive_records_without_data_are_limited() {
    // The last is a fragment of a handshake message of 65,536 bytes.
    let records: [(_, &[u8]); 3] = [(ApplicationData, &[]), (Alert, &[1, 90]), (Handshake, &[4, 1, 0, 0])];
    for (content_type, content) in records {
        let (mut client, mut server) = connect_pair(1 << 20).await;
        for _ in 0..2 {
            for _ in 0..MAX_DATALESS_RECORD_COUNT {
                send_record(&mut client, ApplicationData, &[]).await;
            }
            client.write_u8(7).await.unwrap();
            assert_eq!(server.read_u8().await.unwrap(), 7);
        }
        for _ in 0..=MAX_DATALESS_RECORD_COUNT {
            send_record(&mut client, content_type, content).await;
        }
        drop(client);
        assert_eq!(server.read_u8().await.unwrap_err().kind(), ErrorKind::InvalidData, "{content_type:?}");
    }
}

#[tokio::test]
async fn padding_is_removed_and_trailing_zeros_of_the_data_are_kept() {
    let (mut client, mut server) = connect_pair(1 << 20).await;
    // The content type 0 is the last byte of the padding.
    send_record(&mut client, Unknown(0), &[7, 0, ApplicationData.into(), 0, 0]).await;
    client.shutdown().await.unwrap();
    let mut actual = Vec::new();
    server.read_to_end(&mut actual).await.unwrap();
    assert_eq!(actual, [7, 0]);
}

#[tokio::test]
async fn an_invalid_key_update_request_gets_the_alert_illegal_parameter() {
    let (mut client, mut server) = connect_pair(1 << 20).await;
    send_record(&mut client, Handshake, &[24, 0, 0, 1, 2]).await;
    server.read_u8().await.unwrap_err();
    client.read_u8().await.unwrap_err();
    assert_eq!(client.session.failure, Some(rustls::Error::AlertReceived(AlertDescription::IllegalParameter)));
}

#[tokio::test]
async fn no_alert_follows_close_notify() {
    let (mut client, mut server) = connect_pair(1 << 20).await;
    server.shutdown().await.unwrap();
    send_record(&mut client, ChangeCipherSpec, &[1]).await;
    assert_eq!(server.read_u8().await.unwrap_err().kind(), ErrorKind::InvalidData);
    assert!(server.session.output.is_empty());
}
