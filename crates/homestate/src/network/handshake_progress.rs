//! The input of a TLS handshake with a node. A busy node queues the handshake and sends a byte every few seconds, and
//! each byte restarts the device's timeouts, so that the device keeps its position in that queue.

use std::sync::Arc;

use homestate_net::MAX_QUEUE_TIME;
use parking_lot::Mutex;
use tokio::time::{Duration, Instant, timeout_at};

use super::transport::STEP_TIMEOUT;

/// The times of the first and the last input. Clones share them.
#[derive(Clone, Debug, Default)]
pub struct HandshakeProgress(Arc<Mutex<Option<(Instant, Instant)>>>);

impl HandshakeProgress {
    /// Input later than [`MAX_QUEUE_TIME`] after the first postpones nothing, because no node sends it.
    pub fn record_input(&self, input: &[u8]) {
        if !input.is_empty() {
            let (now, mut times) = (Instant::now(), self.0.lock());
            let first_time = times.map_or(now, |(first_time, _)| first_time);
            *times = Some((first_time, now.min(first_time + MAX_QUEUE_TIME)));
        }
    }

    /// Reports whether the node has sent a byte.
    pub fn has_answered(&self) -> bool {
        self.0.lock().is_some()
    }

    /// Returns the time from `start_time` to the first input, which excludes the wait in a node's queue.
    pub fn get_answer_delay(&self, start_time: Instant) -> Duration {
        self.0.lock().map_or(Duration::ZERO, |(first_time, _)| first_time - start_time)
    }

    /// Returns the later of `start_time` and the last input.
    pub fn get_silence_start(&self, start_time: Instant) -> Instant {
        self.0.lock().map_or(start_time, |(_, last_time)| last_time.max(start_time))
    }

    /// Returns `None` if `handshake` has had no input for [`STEP_TIMEOUT`].
    pub async fn run_until_silent<T>(&self, mut handshake: impl Future<Output = T> + Unpin) -> Option<T> {
        let start_time = Instant::now();
        loop {
            let silence_start = self.get_silence_start(start_time);
            match timeout_at(silence_start + STEP_TIMEOUT, &mut handshake).await {
                Ok(output) => return Some(output),
                Err(_) if self.get_silence_start(start_time) == silence_start => return None,
                Err(_) => {}
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::pin::pin;

    use homestate_net::ACKNOWLEDGEMENT_INTERVAL;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn input_postpones_the_timeout_for_at_most_the_queue_time() {
        for (input_count, expected_s) in [(0, 10), (1, 10), (5, 26), (1000, 70)] {
            let (progress, start_time) = (HandshakeProgress::default(), Instant::now());
            let handshake = async {
                for _ in 0..input_count {
                    progress.record_input(&[0]);
                    tokio::time::sleep(ACKNOWLEDGEMENT_INTERVAL).await;
                }
                std::future::pending::<()>().await
            };
            assert_eq!(progress.run_until_silent(pin!(handshake)).await, None);
            assert_eq!(start_time.elapsed().as_secs(), expected_s, "{input_count} inputs");
            assert_eq!(progress.get_answer_delay(start_time), Duration::ZERO);
        }
    }
}
