//! Evaluates [membership requests](crate::membership::Request): households, invites, enrollments and removals.

use crate::{
    DeviceId, Error, Principal, Result, Role, contract,
    limits::MAX_DEVICES_PER_HOUSEHOLD,
    membership::{
        DeviceRecord, Digest, HouseholdRecord, InviteRecord, Request, Response, build_removal_error, directory,
        get_device, get_household, list_devices, list_devices_and_sign_ins, list_invites,
        records::{HOUSEHOLD_KEY, build_device_key, build_invite_key, get_invite, merge_devices},
        sign_in,
    },
    recovery,
    request::Context,
    restore,
    scope::CLOUD_MEMBER,
    system,
};

const MAX_NAME_BYTES: usize = 256;

/// Bounds the invites that are neither redeemed nor expired.
const MAX_OPEN_INVITES: usize = 4 * MAX_DEVICES_PER_HOUSEHOLD;

/// A request that removes a device also calls `contract::handle_event` with `DeviceRemoved`.
pub fn handle_request(context: &mut Context<'_>, request: Request) -> Result<Response> {
    let is_own_invite = context.principal.is_signed_in()
        && matches!(request, Request::CreateInvite { role, .. } if role == context.principal.role);
    if context.principal.role != Role::Owner && !is_own_invite {
        return Err(Error::PermissionDenied("only an owner may change the household's membership".to_owned()));
    }
    let is_operator_only = !matches!(request, Request::CreateInvite { .. } | Request::RemoveDevice { .. });
    if is_operator_only && context.principal.device != DeviceId::CLOUD {
        return Err(Error::PermissionDenied("only the server may make this request".to_owned()));
    }
    match request {
        Request::CreateHousehold { name, external_id, time_zone, setup } => {
            let record = HouseholdRecord { name, external_id, time_zone, created_at_ms: context.now_ms };
            create_household(context, record, setup)
        }
        Request::CreateInvite { secret_hash, member, role, lifetime_ms } => {
            let expires_at_ms = context.now_ms.saturating_add(lifetime_ms);
            create_invite(context, InviteRecord { secret_hash, member, role, expires_at_ms, redeemed_by: None })
        }
        Request::CreateFirstInvite { secret_hash, member, role, lifetime_ms } => {
            let invites = list_invites(context.transaction)?;
            let repeated = invites.iter().find(|invite| invite.secret_hash == secret_hash);
            if repeated.is_some_and(|invite| (&invite.member, invite.role) != (&member, role)) {
                let cause = "the idempotency key already names an invite of another member or role";
                return Err(Error::InvalidInput(cause.to_owned()));
            }
            // A policy's `writers` name the cloud service by it.
            if member == CLOUD_MEMBER {
                return Err(Error::InvalidInput(format!("the member name {CLOUD_MEMBER:?} is reserved")));
            }
            if !(repeated.is_some() || invites.is_empty() && list_devices_and_sign_ins(context.transaction)?.is_empty())
            {
                return Err(Error::PermissionDenied("the household has had its first invite".to_owned()));
            }
            handle_request(context, Request::CreateInvite { secret_hash, member, role, lifetime_ms })
        }
        Request::Enroll { secret_hash, device, name, key_hash } => {
            enroll_device(context, &secret_hash, device, name, key_hash).map(Response::Device)
        }
        Request::RemoveDevice { device } => match get_device(context.transaction, device)? {
            Some(record) if record.is_sign_in() => {
                Err(Error::InvalidInput(format!("{device} is the sign-in of {:?}; remove that member", record.member)))
            }
            // The operator can invite another owner, and must be able to remove a stolen device.
            _ if context.principal.device != DeviceId::CLOUD => {
                check_remaining_owner(context, &[device])?;
                remove_device(context, device).map(Response::Device)
            }
            _ => remove_device(context, device).map(Response::Device),
        },
        Request::GetPolicy => {
            let stored = system::read_value(context.transaction, contract::POLICY_KEY, contract::StoredPolicy::merge)?;
            Ok(Response::Policy(stored.as_ref().map(system::encode_value).transpose()?.map(Vec::from)))
        }
        Request::ReserveExternalId { external_id, candidate } => {
            validate_name("external id", &external_id)?;
            directory::reserve_external_id(context.transaction, &external_id, candidate).map(Response::HouseholdId)
        }
        Request::FindExternalId { external_id } => {
            validate_name("external id", &external_id)?;
            let household = directory::find_household(context.transaction, &external_id)?;
            Ok(household.map_or(Response::Done, Response::HouseholdId))
        }
        Request::ListExternalIds { after_id } => {
            directory::list_external_ids(context.transaction, after_id.as_deref()).map(Response::ExternalIds)
        }
        Request::ReleaseExternalId { external_id, household } => {
            directory::release_external_id(context.transaction, &external_id, household).map(|()| Response::Done)
        }
        Request::CheckCreation => Ok(Response::Done),
        Request::CheckRenewal { device } => {
            require_household(context)?;
            match get_device(context.transaction, device)? {
                Some(record) if record.is_removed() => Err(build_removal_error(device)),
                record => Ok(Response::Renewal { record, now_ms: context.now_ms }),
            }
        }
    }
}

fn create_household(
    context: &mut Context<'_>,
    record: HouseholdRecord,
    setup: Vec<contract::Request>,
) -> Result<Response> {
    validate_name("household name", &record.name)?;
    if let Some(external_id) = &record.external_id {
        validate_name("external id", external_id)?;
    }
    if let Some(existing) = get_household(context.transaction)? {
        if existing.external_id != record.external_id {
            return Err(Error::InvalidInput("the household id is in use with another external id".to_owned()));
        }
        return Ok(Response::Household { record: existing, is_new: false });
    }
    system::write_value(context.transaction, HOUSEHOLD_KEY, &record)?;
    setup.into_iter().try_for_each(|request| contract::handle_request(context, request).map(drop))?;
    Ok(Response::Household { record, is_new: true })
}

fn create_invite(context: &mut Context<'_>, invite: InviteRecord) -> Result<Response> {
    validate_name("member name", &invite.member)?;
    // Otherwise an owner could enroll as another member, and read that member's private scopes.
    if context.principal.device != DeviceId::CLOUD && invite.member != context.principal.member {
        return Err(Error::PermissionDenied("a device may invite only devices of its own member".to_owned()));
    }
    require_household(context)?;
    if let Some(existing) = get_invite(context.transaction, &invite.secret_hash)? {
        return Ok(Response::Invite(existing));
    }
    if invite.expires_at_ms <= context.now_ms {
        return Err(Error::InvalidInput("the invite's lifetime must be positive".to_owned()));
    }
    let mut open_count = 0;
    for other in list_invites(context.transaction)? {
        if other.expires_at_ms <= context.now_ms {
            system::delete_value(context.transaction, &build_invite_key(&other.secret_hash))?;
        } else if other.redeemed_by.is_none() {
            open_count += 1;
        }
    }
    if open_count >= MAX_OPEN_INVITES {
        return Err(Error::InvalidInput(format!("the household has {MAX_OPEN_INVITES} open invites, the limit")));
    }
    system::write_value(context.transaction, &build_invite_key(&invite.secret_hash), &invite)?;
    Ok(Response::Invite(invite))
}

fn enroll_device(
    context: &mut Context<'_>,
    secret_hash: &Digest,
    device: DeviceId,
    name: String,
    key_hash: Digest,
) -> Result<DeviceRecord> {
    validate_name("device name", &name)?;
    let deny = |cause: &str| Err(Error::PermissionDenied(format!("the invite {cause}")));
    let invite = get_invite(context.transaction, secret_hash)?;
    let is_same_key = |record: &DeviceRecord| record.key_hash == key_hash && !record.is_removed();
    if let Some(record) = get_device(context.transaction, device)?.filter(is_same_key) {
        if let Some(invite) = invite.filter(|invite| invite.redeemed_by.is_none()) {
            if (&invite.member, invite.role) != (&record.member, record.role) {
                return deny("is for another member or role than this device's key");
            }
            let redeemed = InviteRecord { redeemed_by: Some(device), ..invite };
            system::write_value(context.transaction, &build_invite_key(secret_hash), &redeemed)?;
        }
        return Ok(record);
    }
    let Some(invite) = invite else { return deny("is unknown or has expired") };
    if invite.redeemed_by.is_some() {
        return deny("has already been used");
    }
    if invite.expires_at_ms <= context.now_ms {
        return deny("has expired");
    }
    let devices = list_devices(context.transaction)?;
    if devices.iter().filter(|record| !record.is_removed()).count() >= MAX_DEVICES_PER_HOUSEHOLD {
        return Err(Error::InvalidInput(format!(
            "the household has {MAX_DEVICES_PER_HOUSEHOLD} devices, the limit; remove one first"
        )));
    }
    if device == DeviceId::CLOUD || devices.iter().any(|record| record.device == device) {
        return Err(Error::InvalidInput(format!("device id {device} is in use")));
    }
    let record = DeviceRecord {
        device,
        name,
        member: invite.member.clone(),
        role: invite.role,
        key_hash,
        enrolled_at_ms: context.now_ms,
        removed_at_ms: None,
    };
    system::write_value(context.transaction, &build_device_key(device), &record)?;
    let redeemed = InviteRecord { redeemed_by: Some(device), ..invite };
    system::write_value(context.transaction, &build_invite_key(secret_hash), &redeemed)?;
    recovery::apply_input(context, restore::Input::Enrollment(device))?;
    Ok(record)
}

fn remove_device(context: &mut Context<'_>, device: DeviceId) -> Result<DeviceRecord> {
    let record = match get_device(context.transaction, device)? {
        None => find_removable_device(context, device)?,
        listed => listed,
    };
    let mut record = record.ok_or_else(|| Error::NotFound(format!("device {device} is not in this household")))?;
    if !record.is_removed() {
        record.removed_at_ms = Some(context.now_ms);
        restore::RuleOrigins::record_rule(context.transaction, context.now_ms)?;
        system::write_value(context.transaction, &build_device_key(device), &record)?;
        contract::handle_event(context, contract::Event::DeviceRemoved(device))?;
        recovery::apply_input(context, restore::Input::Removal)?;
    }
    Ok(record)
}

/// Refuses the sign-in tokens of `member` from now on, and cancels their held actions. Call it before the member's devices
/// and invites are removed.
pub fn remove_sign_in(context: &mut Context<'_>, member: &str) -> Result<Option<DeviceId>> {
    let Some(record) = sign_in::find_removable_record(context.transaction, member, context.now_ms)? else {
        return Ok(None);
    };
    system::write_value(context.transaction, &build_device_key(record.device), &record)?;
    remove_device(context, record.device).map(|record| Some(record.device))
}

/// Removes the devices, the invites and the sign-in of `member`, and returns all its devices. The caller is an owner.
pub fn remove_member(context: &mut Context<'_>, member: &str) -> Result<Vec<DeviceId>> {
    validate_name("member name", member)?;
    let mut records = list_devices(context.transaction)?;
    records.retain(|record| record.member == member);
    let devices = Vec::from_iter(records.iter().map(|record| record.device));
    let mut invites = list_invites(context.transaction)?;
    invites.retain(|invite| invite.member == member);
    let scopes = crate::scope::list_scopes(context.transaction)?;
    let is_in_audience = scopes.iter().flat_map(|record| &record.members).any(|other| other == member);
    let has_signed_in = list_devices_and_sign_ins(context.transaction)?.iter().any(|record| record.member == member);
    if !has_signed_in && invites.is_empty() && !is_in_audience {
        return Err(Error::NotFound(format!("member {member:?} is not in this household")));
    }
    check_remaining_owner(context, &devices)?;
    remove_sign_in(context, member)?;
    for invite in invites {
        system::delete_value(context.transaction, &build_invite_key(&invite.secret_hash))?;
    }
    devices.into_iter().map(|device| remove_device(context, device).map(|_| device)).collect()
}

/// Fails if `devices` are the last ones of the household's owners.
fn check_remaining_owner(context: &mut Context<'_>, devices: &[DeviceId]) -> Result<()> {
    let mut owners = list_devices(context.transaction)?;
    owners.retain(|record| record.role == Role::Owner && !record.is_removed());
    match owners.first().filter(|_| owners.iter().all(|record| devices.contains(&record.device))) {
        Some(DeviceRecord { member, .. }) => Err(Error::InvalidInput(format!(
            "member {member:?} is the household's last owner, and would have no device; enroll another owner first"
        ))),
        None => Ok(()),
    }
}

fn require_household(context: &mut Context<'_>) -> Result<()> {
    get_household(context.transaction)?.map(drop).ok_or_else(|| Error::NotFound("the household".to_owned()))
}

fn validate_name(description: &str, name: &str) -> Result<()> {
    if name.is_empty() || name.len() > MAX_NAME_BYTES || name.chars().any(char::is_control) {
        return Err(Error::InvalidInput(format!(
            "the {description} must be 1 to {MAX_NAME_BYTES} bytes without control characters"
        )));
    }
    Ok(())
}

/// Returns a record by which the unlisted `device` can be removed, if it may have enrolled.
fn find_removable_device(context: &mut Context<'_>, device: DeviceId) -> Result<Option<DeviceRecord>> {
    let devices = list_devices(context.transaction)?;
    // An owner's removals take no quota.
    let has_capacity = context.principal.device == DeviceId::CLOUD
        || devices.iter().filter(|record| record.is_placeholder()).count() < MAX_DEVICES_PER_HOUSEHOLD;
    let may_exist = ![DeviceId::CLOUD, DeviceId::PRIVATE].contains(&device)
        && restore::get_state(context.transaction)?.may_lack_enrollments();
    Ok((has_capacity && may_exist).then(|| DeviceRecord::build_placeholder(device)))
}

/// Lists the device of `principal`, which has no record. A store may still report the real one.
pub fn add_placeholder(context: &mut Context<'_>, principal: &Principal) -> Result<()> {
    let Principal { device, member, role } = principal.clone();
    let record = DeviceRecord { member, role, ..DeviceRecord::build_placeholder(device) };
    system::write_value(context.transaction, &build_device_key(device), &record)
}

/// Adds the enrollment or the removal in `reported`, a leaf's record from a lost log.
pub fn merge_reported_device(context: &mut Context<'_>, reported: DeviceRecord) -> Result<()> {
    let stored = get_device(context.transaction, reported.device)?;
    let merged = stored.iter().cloned().fold(reported, merge_devices);
    let describe_state = |record: &DeviceRecord| (record.is_placeholder(), record.is_removed());
    if stored.as_ref().map(describe_state) == Some(describe_state(&merged)) {
        return Ok(());
    }
    system::write_value(context.transaction, &build_device_key(merged.device), &merged)?;
    if merged.is_removed() && !stored.is_some_and(|stored| stored.is_removed()) {
        contract::handle_event(context, contract::Event::DeviceRemoved(merged.device))?;
    }
    recovery::apply_input(context, restore::Input::Upload)
}
