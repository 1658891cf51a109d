//! Frames pass unchanged and in order, whether they are in memory or in the spool.

use std::{task::Waker, time::Duration};

use homestate_core::wire::{Fragment, FragmentKind, resumption::PREVIEW_DELAY_MS};
use homestate_net::decode_frame;
use tokio::io::{AsyncWriteExt, DuplexStream, duplex};

use super::*;
use crate::config::AdmissionConfig;

const MAX_BULK_BYTES: usize = 1 << 20;

struct Fixture {
    admission: Arc<Admission>,
    spool: Arc<Spool>,
}

impl Fixture {
    fn new(max_spool_bytes: u64) -> Self {
        let spool = Spool::new(std::env::temp_dir(), max_spool_bytes);
        spool.set_spare_disk_bytes(u64::MAX);
        Self {
            admission: Admission::new(AdmissionConfig { max_bulk_bytes: MAX_BULK_BYTES, ..Default::default() }, 1),
            spool,
        }
    }

    /// Returns the node's end of a link, and the other end.
    fn connect(&self, link_bytes: usize) -> (BudgetedFrames<DuplexStream>, DuplexStream) {
        let (local, remote) = duplex(link_bytes);
        let framed = Framed::new(local, MAX_MESSAGE_BYTES).with_previews();
        (BudgetedFrames::new(framed, &self.admission, self.spool.clone()), remote)
    }
}

fn create_context() -> Context<'static> {
    Context::from_waker(Waker::noop())
}

fn draw_bytes(byte_count: usize) -> Bytes {
    rand::random_iter::<u8>().take(byte_count).collect()
}

fn encode_frame(body: &[u8]) -> Vec<u8> {
    [&(body.len() as u32).to_le_bytes(), body].concat()
}

#[tokio::test]
async fn unread_output_stays_within_its_share_and_arrives_in_order() {
    let (fixture, bodies) = (Fixture::new(1 << 30), [300_000, 9, 2_000_000, 70_000, 0].map(draw_bytes));
    let mut links = [(); 8].map(|()| fixture.connect(5_000));
    for (local, _) in &mut links {
        for body in &bodies {
            local.queue_frame(Frame::Resident(body.clone())).unwrap();
            assert!(local.poll_flush(&mut create_context()).is_pending());
        }
    }
    assert!(!fixture.admission.is_overloaded(0) && fixture.spool.get_byte_count() > 16_000_000);
    for (mut local, remote) in links {
        let mut remote = Framed::new(remote, MAX_MESSAGE_BYTES);
        let receive_all = async {
            for expected in &bodies {
                assert!(remote.receive_frame().await.unwrap() == expected);
            }
        };
        tokio::join!(poll_fn(|context| local.poll_flush(context)), receive_all).0.unwrap();
        assert!(local.is_flushed() && local.get_queued_bytes() == 0);
    }
    assert_eq!((fixture.admission.get_byte_count(), fixture.spool.get_byte_count()), (0, 0));
}

#[tokio::test(start_paused = true)]
async fn relay_passes_a_spooled_frame_between_its_neighbours() {
    let (fixture, bodies) = (Fixture::new(1 << 30), [5, 2_000_000, 7, 900_000, 3].map(draw_bytes));
    let ((mut source, mut sender), (mut target, receiver)) = (fixture.connect(5_000), fixture.connect(5_000));
    let stream = bodies.each_ref().map(|body| encode_frame(body)).concat();
    let relay_all = async {
        for _ in &bodies {
            target.queue_frame(poll_fn(|context| source.poll_receive_frame(context)).await.unwrap()).unwrap();
            assert_eq!(fixture.admission.get_byte_count(), 0);
        }
    };
    tokio::join!(sender.write_all(&stream), relay_all).0.unwrap();
    let mut actual = Vec::new();
    let (mut receiver, shutdown) = (receiver, target.shutdown());
    tokio::join!(shutdown, tokio::io::copy(&mut receiver, &mut actual)).0.unwrap();
    assert!(actual == stream);
}

#[tokio::test(start_paused = true)]
async fn spooled_frame_yields_small_previews_and_the_rest_at_its_end() {
    let (fixture, content) = (Fixture::new(1 << 30), draw_bytes(2_000_000));
    let kind = FragmentKind::Remainder { prefix_hash: [1; 16] };
    let body = postcard::to_stdvec(&Message::Fragment(Fragment { kind, offset: 100, bytes: content.clone() })).unwrap();
    let (frame, (mut local, mut remote), mut previewed) = (encode_frame(&body), fixture.connect(1 << 20), Vec::new());
    let mut receive_preview = || {
        let Poll::Ready(Ok(Frame::Resident(body))) = local.poll_receive_frame(&mut create_context()) else { return 0 };
        let Message::Fragment(preview) = decode_frame(&body).unwrap() else { panic!("expected a fragment") };
        assert_eq!((preview.kind, preview.offset as usize), (FragmentKind::Preview, 100 + previewed.len()));
        previewed.extend_from_slice(&preview.bytes);
        preview.bytes.len()
    };
    for bytes in frame[..500_000].chunks(100_000) {
        remote.write_all(bytes).await.unwrap();
        assert!(receive_preview() <= MAX_SPOOLED_PREVIEW_BYTES);
        tokio::time::advance(Duration::from_millis(PREVIEW_DELAY_MS)).await;
    }
    drop(remote);
    assert!((400_000..480_000).contains(&receive_preview()));
    assert_eq!(receive_preview(), 0);
    assert!(previewed == content[..500_000 - (frame.len() - content.len())]);
}

#[tokio::test]
async fn without_a_spool_frames_beyond_the_limit_are_refused() {
    let (fixture, mut links) = (Fixture::new(0), Vec::new());
    for expected_refusal in [false, false, false, true] {
        let (mut local, mut remote) = fixture.connect(100);
        remote.write_all(&(MAX_MESSAGE_BYTES as u32 / 2).to_le_bytes()).await.unwrap();
        let result = local.poll_receive_frame(&mut create_context());
        assert_eq!(matches!(result, Poll::Ready(Err(error)) if is_overload_error(&error)), expected_refusal);
        links.push((local, remote));
    }
}
