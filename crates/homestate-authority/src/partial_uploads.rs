//! Keeps each device's partial message and manifest, so that its next session resumes them on any leader.
//!
//! New bytes wait in memory, and become a private item when their session ends or they have waited
//! for [`STORE_DELAY_MS`]. A frame that completes sooner costs no write. Two sessions of one device
//! may overwrite each other's bytes, which the hash of a remainder detects.

use std::collections::BTreeMap;

use homestate_core::{
    DeviceId, Result,
    quota::Limit,
    system::{self, SystemKey, SystemValue},
    view::ItemView,
    wire::{
        FragmentKind, Message,
        resumption::{PARTIAL_LIFETIME_MS, Part, PartialMessage},
    },
};
use serde::{Deserialize, Serialize};

use super::{overlay::Overlay, quota_enforcer::QuotaEnforcer, session::Session};

const INDEX_KEY: &str = SystemKey::PartialUploads.get_key();
const STORE_DELAY_MS: i64 = 2_000;

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
struct StoredUpload {
    part_count: u32,
    byte_count: usize,
    used_at_ms: i64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
enum Content {
    Message,
    Manifest,
}

type Slot = (DeviceId, Content);

/// The stored uploads of a household.
#[derive(Default, Serialize, Deserialize)]
struct UploadIndex(BTreeMap<Slot, StoredUpload>);

impl SystemValue for UploadIndex {}

#[derive(Debug)]
struct UnstoredPart {
    part: Part,
    /// `None` once the session has ended: the part is then due at once.
    due_at_ms: Option<i64>,
}

#[derive(Debug)]
pub(super) struct PartialUploads {
    /// Equal to the item at [`INDEX_KEY`], except that `used_at_ms` may be later.
    stored: BTreeMap<Slot, StoredUpload>,
    unstored: BTreeMap<Slot, UnstoredPart>,
}

fn build_part_key((device, content): Slot, index: u32) -> String {
    format!("{INDEX_KEY}/{device}/{}/{index}", content as u8)
}

impl PartialUploads {
    pub fn load(view: &mut dyn ItemView) -> Result<Self> {
        let UploadIndex(stored) = system::read_first_value(view, INDEX_KEY)?.unwrap_or_default();
        Ok(Self { stored, unstored: BTreeMap::new() })
    }

    pub fn describe_partial(&mut self, overlay: &mut Overlay<'_>, device: DeviceId) -> Result<Option<PartialMessage>> {
        Ok(PartialMessage::describe(&self.read_prefix(overlay, (device, Content::Message))?))
    }

    pub fn read_manifest(&mut self, overlay: &mut Overlay<'_>, device: DeviceId) -> Result<Vec<u8>> {
        self.read_prefix(overlay, (device, Content::Manifest))
    }

    pub fn add_manifest_part(&mut self, overlay: &mut Overlay<'_>, device: DeviceId, part: Part) -> Result<()> {
        self.add_part(overlay, (device, Content::Manifest), part)
    }

    pub fn discard_manifest(&mut self, overlay: &mut Overlay<'_>, device: DeviceId) -> Result<()> {
        self.discard_upload(overlay, (device, Content::Manifest))
    }

    /// Discards every device's partial message. A manifest has no key and no value.
    pub fn discard_messages(&mut self, overlay: &mut Overlay<'_>) -> Result<()> {
        let slots = Vec::from_iter(self.stored.keys().chain(self.unstored.keys()).copied());
        let mut messages = slots.into_iter().filter(|(_, content)| *content == Content::Message);
        messages.try_for_each(|slot| self.discard_upload(overlay, slot))
    }

    /// Returns `message` if it is whole, or the message that it completes.
    pub fn receive(
        &mut self,
        overlay: &mut Overlay<'_>,
        session: &mut Session,
        message: Message,
    ) -> Result<Option<Message>> {
        let (slot, was_previewed) =
            ((session.principal.device, Content::Message), std::mem::take(&mut session.is_previewed));
        let Message::Fragment(fragment) = message else {
            if was_previewed {
                self.discard_upload(overlay, slot)?;
            }
            if message.get_request().is_some() {
                session.submission_prefix = Vec::new();
            }
            return Ok(Some(message));
        };
        fragment.validate()?;
        if let FragmentKind::Windowed { remaining_bytes, .. } = fragment.kind {
            if was_previewed {
                self.discard_upload(overlay, slot)?;
            }
            if remaining_bytes == 0 {
                return fragment.complete_message(std::mem::take(&mut session.submission_prefix)).map(Some);
            }
            session.submission_prefix = fragment.bytes.to_vec();
            session.outbox.push_back(Message::FragmentsReceived { fragment_count: 1 });
            return Ok(None);
        }
        if fragment.kind != FragmentKind::Preview {
            let prefix = self.read_prefix(overlay, slot)?;
            self.discard_upload(overlay, slot)?;
            return fragment.complete_message(prefix).map(Some);
        }
        self.add_part(overlay, slot, Part { offset: fragment.offset, bytes: fragment.bytes.to_vec() })?;
        if !fragment.bytes.is_empty() {
            session.is_previewed = true;
            session.record_preview(fragment.offset as usize, fragment.bytes.len());
            // It states nothing about the log, so it needs no quorum.
            session.outbox.push_back(Message::FrameProgress);
        }
        Ok(None)
    }

    fn add_part(&mut self, overlay: &mut Overlay<'_>, slot: Slot, part: Part) -> Result<()> {
        if part.offset == 0 {
            self.discard_upload(overlay, slot)?;
        }
        let stored_bytes = self.stored.get(&slot).map_or(0, |stored| stored.byte_count);
        let received_bytes = self.unstored.get(&slot).map_or(stored_bytes, |unstored| unstored.part.get_end());
        if part.bytes.is_empty() || part.is_outdated(received_bytes) {
            return Ok(());
        }
        let offset = part.offset;
        match self.unstored.get_mut(&slot) {
            Some(UnstoredPart { part: unstored, .. })
                if (unstored.offset as usize..=unstored.get_end()).contains(&(offset as usize)) =>
            {
                unstored.bytes.truncate((offset - unstored.offset) as usize);
                unstored.bytes.extend(part.bytes);
            }
            _ if offset as usize <= stored_bytes => {
                self.unstored.insert(slot, UnstoredPart { part, due_at_ms: Some(overlay.now_ms + STORE_DELAY_MS) });
            }
            // Another session has replaced the bytes before it.
            _ => {}
        }
        Ok(())
    }

    pub fn record_session_end(&mut self, device: DeviceId) {
        self.unstored
            .iter_mut()
            .filter(|(slot, _)| slot.0 == device)
            .for_each(|(_, unstored)| unstored.due_at_ms = None);
    }

    /// Reports whether an ended session has left bytes in memory.
    pub fn needs_round(&self) -> bool {
        self.unstored.values().any(|unstored| unstored.due_at_ms.is_none())
    }

    /// Stores the parts that are due and fit the round and the quota, and discards the uploads of `removed_devices` and
    /// the expired ones.
    pub fn update_items(
        &mut self,
        overlay: &mut Overlay<'_>,
        quota_enforcer: &mut QuotaEnforcer,
        removed_devices: &[DeviceId],
    ) -> Result<()> {
        let now_ms = overlay.now_ms;
        while overlay.has_capacity() {
            let due = self.unstored.extract_if(.., |_, unstored| unstored.due_at_ms <= Some(now_ms)).next();
            let Some((slot, UnstoredPart { part, .. })) = due else { break };
            if !quota_enforcer.has_capacity(overlay, part.bytes.len() as u64, Limit::Upload)? {
                continue;
            }
            let index = self.stored.get(&slot).map_or(0, |stored| stored.part_count);
            overlay.replace_authority_only_item(&build_part_key(slot, index), Some(system::encode_value(&part)?))?;
            let stored = StoredUpload { part_count: index + 1, byte_count: part.get_end(), used_at_ms: now_ms };
            self.stored.insert(slot, stored);
            self.write_index(overlay)?;
        }
        while let Some((&slot, _)) = self.stored.iter().find(|((device, _), stored)| {
            removed_devices.contains(device) || now_ms - stored.used_at_ms > PARTIAL_LIFETIME_MS
        }) {
            self.discard_upload(overlay, slot)?;
        }
        Ok(())
    }

    /// Also postpones the expiry, because the device is about to rely on the bytes.
    fn read_prefix(&mut self, overlay: &mut Overlay<'_>, slot: Slot) -> Result<Vec<u8>> {
        self.stored.entry(slot).and_modify(|stored| stored.used_at_ms = overlay.now_ms);
        let mut parts = Vec::new();
        for index in 0..self.stored.get(&slot).map_or(0, |stored| stored.part_count) {
            parts.extend(system::read_first_value::<Part>(overlay, &build_part_key(slot, index))?);
        }
        parts.extend(self.unstored.get(&slot).map(|unstored| unstored.part.clone()));
        Ok(Part::assemble(parts))
    }

    fn discard_upload(&mut self, overlay: &mut Overlay<'_>, slot: Slot) -> Result<()> {
        self.unstored.remove(&slot);
        let Some(stored) = self.stored.remove(&slot) else { return Ok(()) };
        (0..stored.part_count)
            .try_for_each(|index| overlay.replace_authority_only_item(&build_part_key(slot, index), None))?;
        self.write_index(overlay)
    }

    fn write_index(&self, overlay: &mut Overlay<'_>) -> Result<()> {
        let value =
            (!self.stored.is_empty()).then(|| system::encode_value(&UploadIndex(self.stored.clone()))).transpose()?;
        overlay.replace_authority_only_item(INDEX_KEY, value)
    }
}
