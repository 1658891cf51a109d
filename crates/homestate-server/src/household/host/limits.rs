//! The bounds and delays of an active household. The simulator shrinks them so that rare paths run.

#[derive(Clone, Debug)]
pub struct Limits {
    /// How long a household without sessions stays active, because requests come in bursts.
    pub idle_timeout_ms: u64,
    /// A long wait for a deadline is split, because the shard's clock can be stepped.
    pub max_deadline_wait_ms: u64,
    /// After a fleet-wide revocation every device releases its share. For this long those uploads wait,
    /// so that they share one round. It is shorter than the time after which a device probes its node.
    pub release_batch_delay_ms: u64,
    /// Shorter than a device's first probe. Most permits arrive sooner, and then no keepalive is sent.
    pub first_keepalive_delay_ms: u64,
    /// A session that is not the device's newest ends unless it answers a ping within this time.
    pub displacement_timeout_ms: u64,
    /// A session gets no heartbeats after this long without input. It exceeds the default interval of a device's own pings.
    pub max_silence_ms: u64,
    /// A further session replaces the device's oldest at once.
    pub max_sessions_per_device: usize,
    /// How often a session checks whether the node has room for its upload.
    pub upload_retry_interval_ms: u64,
    pub max_pending_call_count: usize,
    /// Above this much unsent output in memory, the household's output is spooled. If that fails, its downloads wait.
    pub max_household_output_bytes: usize,
    /// A device that does not read its replies is not read either.
    pub max_session_output_bytes: usize,
    /// A larger frame needs a permit, and a larger entry has bulk priority.
    pub max_live_bytes: usize,
    /// A step of a download takes no further chunk once it has this much, so a short last chunk shares its write.
    pub max_download_step_bytes: usize,
    /// Past this much input, a backlog's small frames need a permit too, because in a storm they and the
    /// held actions among them are much of the work. An online device that fails over sends less.
    pub max_live_backlog_bytes: usize,
    /// Bounds the small frames of one session that wait for a round.
    pub max_inbox_bytes: usize,
    /// A download of at most this many writes is a live push.
    pub max_live_write_count: u64,
    pub max_small_catch_up_write_count: u64,
    /// An older duplicate record is replaced by its summary.
    pub summary_age_ms: i64,
    /// A round of this size takes no further step.
    pub max_round_bytes: u64,
}

impl Limits {
    pub const PRODUCTION: Self = Self {
        idle_timeout_ms: 2_000,
        summary_age_ms: homestate_authority::DEFAULT_SUMMARY_AGE_MS,
        max_round_bytes: homestate_authority::DEFAULT_MAX_ROUND_BYTES,
        max_deadline_wait_ms: 3_600_000,
        release_batch_delay_ms: 50,
        first_keepalive_delay_ms: 40,
        displacement_timeout_ms: 3_000,
        max_silence_ms: 65_000,
        max_sessions_per_device: 4,
        upload_retry_interval_ms: 100,
        max_pending_call_count: 1024,
        max_household_output_bytes: 32 << 20,
        max_session_output_bytes: 1 << 20,
        max_live_bytes: 16 << 10,
        max_download_step_bytes: 160 << 10,
        max_live_backlog_bytes: 4 << 10,
        max_inbox_bytes: 32 << 10,
        max_live_write_count: 64,
        max_small_catch_up_write_count: 1024,
    };
}
