//! Members who use the cloud's API with a sign-in token, and have no store.
//!
//! Such a member is a principal with a device id that derives from its name, so it has its own request ids and its writes
//! have an author. Its record is a device's, so a removal and a restore treat it as one. [`super::list_devices`] omits it:
//! it holds no escrow, approves nothing, and nothing waits for its sync.

use serde::{Deserialize, Serialize};

use super::{
    DeviceRecord, get_device, get_household, list_devices, list_devices_and_sign_ins, list_invites,
    records::build_device_key,
};
use crate::{
    DeviceId, Error, Principal, Result, Role,
    limits::MAX_DEVICES_PER_HOUSEHOLD,
    system::{self, SystemKey},
    view::{ItemView, Transaction},
};

/// The issuer's clock may be this far ahead. An expiry has no such allowance.
pub const NOT_BEFORE_LEEWAY_S: u64 = 60;

/// The claims `iat` and `exp` of a token.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct TokenTimes {
    pub issued_at_ms: Option<i64>,
    pub expires_at_ms: i64,
}

impl system::SystemValue for TokenTimes {}

impl TokenTimes {
    /// Precedes every token. As a recorded demotion it limits none, and makes each later token without the role `owner` a demotion.
    pub const EARLIEST: Self = Self { issued_at_ms: None, expires_at_ms: i64::MIN };

    /// Compares the expiries unless both tokens have an `iat`.
    fn is_later_than(&self, other: &Self) -> bool {
        match self.issued_at_ms.zip(other.issued_at_ms) {
            Some((own_ms, other_ms)) => own_ms > other_ms,
            None => self.expires_at_ms > other.expires_at_ms,
        }
    }

    fn merge(self, other: Self) -> Self {
        let issued_at_ms = self.issued_at_ms.zip(other.issued_at_ms).map(|(left, right)| left.max(right));
        let later = if other.is_later_than(&self) { other } else { self };
        let expires_at_ms = self.expires_at_ms.max(other.expires_at_ms);
        Self { issued_at_ms: issued_at_ms.or(later.issued_at_ms), expires_at_ms }
    }
}

fn build_demotion_key(device: DeviceId) -> String {
    format!("{}{device}", SystemKey::Demotion.get_prefix())
}

/// Returns the times of the latest token without the role `owner`, if the signed-in member `device` has ever lost that role, or has
/// read with it before a recorded promotion.
fn read_demotion(view: &mut dyn ItemView, device: DeviceId) -> Result<Option<TokenTimes>> {
    system::read_value(view, &build_demotion_key(device), TokenTimes::merge)
}

/// Returns the role of a token that claims that of `principal`. After a demotion, only a later token is an owner's.
pub fn find_token_role(view: &mut dyn ItemView, principal: &Principal, times: TokenTimes) -> Result<Role> {
    let record = get_device(view, principal.device)?.filter(|record| record.role != principal.role);
    let Some(record) = record.filter(|_| principal.role == Role::Owner) else { return Ok(principal.role) };
    let is_outdated = read_demotion(view, principal.device)?.is_some_and(|demotion| !times.is_later_than(&demotion));
    Ok(if is_outdated { record.role } else { principal.role })
}

/// Reports whether [`is_token_unrecorded`] would notice that a member who has `record` loses the role `owner`.
pub fn is_demotion_detectable(view: &mut dyn ItemView, record: &DeviceRecord) -> Result<bool> {
    Ok(record.role == Role::Owner || read_demotion(view, record.device)?.is_some())
}

/// Reports whether [`record_token`] would change anything for a member who has `record`.
pub fn is_token_unrecorded(
    view: &mut dyn ItemView,
    record: &DeviceRecord,
    role: Role,
    times: TokenTimes,
) -> Result<bool> {
    if record.role == Role::Owner {
        return Ok(role != Role::Owner);
    }
    Ok(read_demotion(view, record.device)?.is_some_and(|demotion| times.is_later_than(&demotion)))
}

/// Records the role of a token of the signed-in `principal`. After a demotion, only a later token makes it an owner again.
pub fn record_token(
    transaction: &mut dyn Transaction,
    principal: &Principal,
    times: TokenTimes,
    now_ms: i64,
) -> Result<()> {
    if !principal.is_signed_in() {
        return Err(Error::PermissionDenied("only a signed-in member has a token".to_owned()));
    }
    let demotion = read_demotion(transaction, principal.device)?;
    if principal.role != Role::Owner {
        let times = demotion.map_or(times, |demotion| demotion.merge(times));
        return system::write_value(transaction, &build_demotion_key(principal.device), &times);
    }
    let has_other_role = check_principal(transaction, principal)?.is_some_and(|record| record.role != principal.role);
    if has_other_role && demotion.is_none_or(|demotion| times.is_later_than(&demotion)) {
        write_record(transaction, principal, now_ms)?;
    }
    Ok(())
}

fn write_record(transaction: &mut dyn Transaction, principal: &Principal, now_ms: i64) -> Result<()> {
    system::write_value(transaction, &build_device_key(principal.device), &build_record(principal.clone(), now_ms))
}

fn build_removal_error(member: &str) -> Error {
    Error::PermissionDenied(format!("member {member:?} was removed from the household"))
}

/// Returns the lowest generation of the sign-in of `member` that is not removed, and its record.
fn find_generation(view: &mut dyn ItemView, member: &str) -> Result<(u8, Option<DeviceRecord>)> {
    for generation in 0..=u8::MAX {
        let record = get_device(view, DeviceId::for_sign_in(member, generation))?;
        if !record.as_ref().is_some_and(DeviceRecord::is_removed) {
            return Ok((generation, record));
        }
    }
    Err(build_removal_error(member))
}

/// Fails for a removed member, unless the operator has invited that name again. The new member has another id.
pub fn resolve_principal(view: &mut dyn ItemView, member: &str, role: Role) -> Result<Principal> {
    let (generation, record) = find_generation(view, member)?;
    if generation > 0
        && record.is_none()
        && !list_devices(view)?.iter().any(|device| device.member == member && !device.is_removed())
        && !list_invites(view)?.iter().any(|invite| invite.member == member && invite.redeemed_by.is_none())
    {
        return Err(build_removal_error(member));
    }
    Ok(Principal { device: DeviceId::for_sign_in(member, generation), member: member.to_owned(), role })
}

/// Fails unless the token was issued after the last removal of the name of `principal`: it may be an earlier member's.
/// `issued_at_ms` is from the issuer's clock.
pub fn check_issue_time(view: &mut dyn ItemView, principal: &Principal, issued_at_ms: Option<i64>) -> Result<()> {
    let Some(previous) = (principal.device.0 as u8).checked_sub(1) else { return Ok(()) };
    let record = get_device(view, DeviceId::for_sign_in(&principal.member, previous))?;
    let leeway_ms = NOT_BEFORE_LEEWAY_S as i64 * 1000;
    match record.and_then(|record| record.removed_at_ms) {
        Some(removed_at_ms) if issued_at_ms <= Some(removed_at_ms.saturating_add(leeway_ms)) => {
            Err(Error::PermissionDenied(format!(
                "member {:?} was removed from the household, so its token needs an `iat` over {NOT_BEFORE_LEEWAY_S} s after \
             that removal",
                principal.member
            )))
        }
        _ => Ok(()),
    }
}

/// Returns the record of the signed-in `principal`, if it has one. Fails if it was removed since [`resolve_principal`].
pub fn check_principal(view: &mut dyn ItemView, principal: &Principal) -> Result<Option<DeviceRecord>> {
    match get_device(view, principal.device)? {
        Some(record) if record.is_removed() => Err(build_removal_error(&principal.member)),
        record => Ok(record),
    }
}

fn build_record(Principal { device, member, role }: Principal, now_ms: i64) -> DeviceRecord {
    let name = "sign-in".to_owned();
    // No key has this hash.
    DeviceRecord { device, name, member, role, key_hash: [u8::MAX; 32], enrolled_at_ms: now_ms, removed_at_ms: None }
}

/// Precedes each request of the signed-in `principal`. A restore checks its writes against the recorded role.
pub fn record_principal(transaction: &mut dyn Transaction, principal: &Principal, now_ms: i64) -> Result<()> {
    match check_principal(transaction, principal)? {
        Some(record) if record.role == principal.role => return Ok(()),
        // Its token may precede the demotion, which only `record_token` can tell.
        Some(_) if principal.role == Role::Owner && read_demotion(transaction, principal.device)?.is_some() => {
            return Ok(());
        }
        Some(_) => {}
        None => {
            get_household(transaction)?.ok_or_else(|| Error::NotFound("the household".to_owned()))?;
            let mut records = list_devices_and_sign_ins(transaction)?;
            records.retain(|record| record.is_sign_in() && !record.is_removed());
            if records.len() >= MAX_DEVICES_PER_HOUSEHOLD {
                return Err(Error::PermissionDenied(format!(
                    "{MAX_DEVICES_PER_HOUSEHOLD} members of the household have signed in, the limit; remove one first"
                )));
            }
        }
    }
    write_record(transaction, principal, now_ms)
}

/// Returns the record whose removal refuses the tokens of `member`, also if that member has never used one.
pub fn find_removable_record(view: &mut dyn ItemView, member: &str, now_ms: i64) -> Result<Option<DeviceRecord>> {
    let principal = match resolve_principal(view, member, Role::Member) {
        Err(Error::PermissionDenied(_)) => return Ok(None),
        result => result?,
    };
    Ok(Some(get_device(view, principal.device)?.unwrap_or_else(|| build_record(principal, now_ms))))
}
