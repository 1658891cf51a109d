//! Releases and transfers, which give money to others and so must not leave the store before the guard has them.
//!
//! The order is a local intent, the guard, and then the replicated counters. So no crash leaves the store with a debit
//! that a restore could undo unnoticed. A load completes an intent that the guard has, and drops any other.

use homestate_core::{
    DeviceId,
    contract::{Fingerprint, WriteId},
    escrow::{self, GuardState, GuardedTransfers, HolderCounters, HolderId},
};
use serde::{Deserialize, Serialize};

use super::{Holder, HolderDocument};
use crate::{Error, Result, Store, StoreTransaction};

const INTENT_DOCUMENT_NAME: &str = "guard/debit-intent";

/// Makes a repetition of a transfer move nothing.
#[derive(Clone, Serialize, Deserialize)]
pub(in crate::action) struct TransferReceipt {
    pub transfer_id: String,
    /// The budget, the recipient and the amount.
    pub terms: (String, DeviceId, u64),
}

impl TransferReceipt {
    pub fn compute_fingerprint(&self) -> Result<Fingerprint> {
        Ok(WriteId::for_transfer(&self.transfer_id, &self.terms)?.1)
    }

    /// Fails if `transfer_id` has a receipt with other terms.
    pub fn is_saved(&self, transaction: &mut StoreTransaction<'_>) -> Result<bool> {
        let device = transaction.get_store().get_principal().device;
        match WriteId::for_transfer(&self.transfer_id, &self.terms)?.0.find_versions(transaction, device) {
            Err(homestate_core::Error::InvalidInput(_)) => Err(self.build_reuse_error()),
            result => Ok(result?.is_some()),
        }
    }

    fn save(&self, transaction: &mut StoreTransaction<'_>) -> Result<()> {
        let device = transaction.get_store().get_principal().device;
        let (id, _) = WriteId::for_transfer(&self.transfer_id, &self.terms)?;
        id.save_once(transaction, device, |_| Ok(Vec::new())).map(drop)
    }

    pub fn build_reuse_error(&self) -> Error {
        Error::from_invalid_input(format!("transfer_id {:?} names another transfer", self.transfer_id))
    }
}

#[derive(Serialize, Deserialize)]
pub(super) struct DebitIntent {
    holder: HolderId,
    /// The guard's sequence with the debit.
    sequence: u64,
    /// The guard's counters with the debit.
    counters: HolderCounters,
    receipt: Option<TransferReceipt>,
}

impl DebitIntent {
    /// Returns the stored intent if it is all that `guarded` has beyond the store, and deletes any other.
    pub fn load(
        transaction: &StoreTransaction<'_>,
        document: &HolderDocument,
        guarded: &GuardState,
        is_salvaged: bool,
    ) -> Result<Option<Self>> {
        let Some(intent) = transaction.read_document::<Self>(INTENT_DOCUMENT_NAME)? else { return Ok(None) };
        let fingerprint = intent.receipt.as_ref().map(TransferReceipt::compute_fingerprint).transpose()?;
        let is_guarded = !is_salvaged
            && intent.holder == document.id
            && (document.sequence + 1..=intent.sequence).contains(&guarded.sequence)
            && intent.counters == guarded.counters
            && fingerprint.is_none_or(|fingerprint| guarded.commits.contains(&fingerprint));
        if is_guarded { Ok(Some(intent)) } else { transaction.delete_document(INTENT_DOCUMENT_NAME).map(|()| None) }
    }
}

/// What a release or a transfer would change.
pub(in crate::action) struct Debit {
    state: GuardState,
    transfers: GuardedTransfers,
    receipt: Option<TransferReceipt>,
}

impl Debit {
    /// `counters` are those of `holder` after the debit.
    pub fn prepare(
        transaction: &mut StoreTransaction<'_>,
        holder: HolderId,
        counters: HolderCounters,
        receipt: Option<TransferReceipt>,
    ) -> Result<Self> {
        let state = GuardState::from_counters(counters, 0);
        Ok(Self { state, transfers: GuardedTransfers::read(transaction, holder)?, receipt })
    }

    /// After an error, `holder` must be loaded again.
    pub fn save(self, store: &Store, holder: &mut Holder) -> Result<()> {
        assert!(!holder.is_restored, "a restored store neither releases nor transfers");
        if let Some(receipt) = &self.receipt {
            holder.add_commit(receipt.compute_fingerprint()?);
        }
        holder.transfers = self.transfers;
        save_counters(store, holder, self.state, self.receipt)
    }

    /// Completes the intent that the load of `holder` has found. It writes the guard again, because a write whose sync
    /// has failed can still be read.
    pub fn complete_interrupted(store: &Store, holder: &mut Holder) -> Result<()> {
        let Some(intent) = holder.interrupted_debit.take() else { return Ok(()) };
        save_counters(store, holder, GuardState::default(), intent.receipt)
    }
}

fn save_counters(
    store: &Store,
    holder: &mut Holder,
    state: GuardState,
    receipt: Option<TransferReceipt>,
) -> Result<()> {
    holder.guarded.advance(state);
    (holder.is_guard_due, holder.has_dropped_commits) = (true, false);
    let (sequence, counters) = (holder.guarded.sequence, holder.guarded.counters.clone());
    let intent = DebitIntent { holder: holder.document.id, sequence, counters, receipt };
    store.write_without_maintenance(|transaction| {
        transaction.write_document(INTENT_DOCUMENT_NAME, &intent)?;
        holder.prepare_guard(transaction, &*store.actions.guard)
    })?;
    holder.write_guard(store, &*store.actions.guard)?;
    store.write_without_maintenance(|transaction| {
        intent.receipt.iter().try_for_each(|receipt| receipt.save(transaction))?;
        escrow::merge_counters(transaction, intent.holder, intent.counters)?;
        transaction.delete_document(INTENT_DOCUMENT_NAME)?;
        holder.document.sequence = intent.sequence;
        holder.save(transaction)
    })
}
