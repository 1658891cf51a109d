//! Identifiers. Each is hexadecimal text in JSON and fixed-width bytes in binary formats.

use std::{fmt, str::FromStr};

use schemars::JsonSchema;
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};
use sha2::{Digest, Sha256};

use crate::Error;

/// An index in a household's log, assigned by the authority. The first write is at 1.
pub type Position = u64;

fn build_parse_error(type_name: &str, text: &str) -> Error {
    Error::InvalidInput(format!("{text:?} is not a valid {type_name}"))
}

/// Serializes as `Display` text in human-readable formats and as `$binary` otherwise.
macro_rules! implement_serde {
    ($name:ident, $binary:ty, $encode:expr, $decode:expr) => {
        impl Serialize for $name {
            fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
                if serializer.is_human_readable() {
                    serializer.collect_str(self)
                } else {
                    let encode: fn(&Self) -> $binary = $encode;
                    encode(self).serialize(serializer)
                }
            }
        }

        impl<'de> Deserialize<'de> for $name {
            fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
                if deserializer.is_human_readable() {
                    String::deserialize(deserializer)?.parse().map_err(de::Error::custom)
                } else {
                    <$binary>::deserialize(deserializer).map($decode)
                }
            }
        }
    };
}

/// As `{:016x}`, at a fraction of its cost. Ids are part of the keys that each gate commit builds.
fn write_hexadecimal(formatter: &mut fmt::Formatter<'_>, number: u64) -> fmt::Result {
    let digits: [u8; 16] = std::array::from_fn(|index| b"0123456789abcdef"[(number >> (60 - 4 * index)) as usize % 16]);
    formatter.write_str(std::str::from_utf8(&digits).expect("the digits are ASCII"))
}

macro_rules! define_random_id {
    ($(#[$attribute:meta])* $name:ident, $description:literal) => {
        $(#[$attribute])*
        #[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
        pub struct $name(pub u64);

        impl fmt::Display for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                write_hexadecimal(formatter, self.0)
            }
        }

        impl fmt::Debug for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                fmt::Display::fmt(self, formatter)
            }
        }

        impl FromStr for $name {
            type Err = Error;

            fn from_str(text: &str) -> Result<Self, Error> {
                match u64::from_str_radix(text, 16) {
                    Ok(value) if text.len() == 16 => Ok(Self(value)),
                    _ => Err(build_parse_error($description, text)),
                }
            }
        }

        implement_serde!($name, [u8; 8], |id| id.0.to_le_bytes(), |bytes| Self(u64::from_le_bytes(bytes)));
    };
}

define_random_id!(
    /// An enrolled device, a [signed-in member](DeviceId::for_sign_in), or [`DeviceId::CLOUD`].
    DeviceId,
    "device id (16 hexadecimal digits)"
);
define_random_id!(
    /// A writer. A store takes a new random actor at its first write after each open.
    ActorId,
    "actor id"
);
define_random_id!(
    /// A span of the log that one leader appended. The empty log has epoch 0.
    EpochId,
    "epoch id"
);

impl DeviceId {
    /// The authority itself and the assistant's cloud service.
    pub const CLOUD: Self = Self(0);
    /// Writes the authority's private items, which stay on the servers.
    pub const PRIVATE: Self = Self(1 << 63);
    /// The first two bytes of a signed-in member's id. They spare most devices the hash in [`Self::is_sign_in_of`].
    const SIGN_IN_PREFIX: [u8; 2] = [0x51, 0x67];

    /// Returns the id of `member` where it acts through a sign-in token. Each removal of that name ends a `generation`.
    pub fn for_sign_in(member: &str, generation: u8) -> Self {
        let ([first, second], hash) = (Self::SIGN_IN_PREFIX, Sha256::digest(member));
        Self(u64::from_be_bytes([first, second, hash[0], hash[1], hash[2], hash[3], hash[4], generation]))
    }

    pub fn is_sign_in_of(self, member: &str) -> bool {
        self.0.to_be_bytes().starts_with(&Self::SIGN_IN_PREFIX) && self == Self::for_sign_in(member, self.0 as u8)
    }
}

/// A household. The id contains its shard number, so routing needs no directory.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct HouseholdId {
    pub shard: u32,
    pub suffix: u64,
}

impl fmt::Display for HouseholdId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}-{:016x}", self.shard, self.suffix)
    }
}

impl FromStr for HouseholdId {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self, Error> {
        let parse = || {
            let (shard, suffix) = text.split_once('-')?;
            Some(Self { shard: shard.parse().ok()?, suffix: u64::from_str_radix(suffix, 16).ok()? })
        };
        parse().ok_or_else(|| build_parse_error("household id", text))
    }
}

implement_serde!(HouseholdId, (u32, [u8; 8]), |id| (id.shard, id.suffix.to_le_bytes()), |(shard, suffix)| Self {
    shard,
    suffix: u64::from_le_bytes(suffix)
});

impl ActorId {
    /// Returns the actor under which the authority of `epoch` writes for `device`.
    pub fn for_authority(epoch: EpochId, device: DeviceId) -> Self {
        Self(epoch.0 ^ device.0.rotate_left(29))
    }

    /// If an authority writes for `device` under this actor, returns the actor of its system items.
    pub fn get_cloud_actor(self, device: DeviceId) -> Self {
        let epoch = EpochId(Self::for_authority(EpochId(self.0), device).0);
        Self::for_authority(epoch, DeviceId::CLOUD)
    }
}

/// The identity of one write. An actor's sequences start at 1 and have no gaps.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Version {
    pub actor: ActorId,
    pub sequence: u64,
}

impl Version {
    /// Returns the `count` consecutive versions that end with this one.
    pub(crate) fn list_through(self, count: u32) -> Vec<Self> {
        (0..count).rev().map(|offset| Self { sequence: self.sequence.saturating_sub(offset.into()), ..self }).collect()
    }
}

impl fmt::Display for Version {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}:{}", self.actor, self.sequence)
    }
}

impl FromStr for Version {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self, Error> {
        let parse = || {
            let (actor, sequence) = text.split_once(':')?;
            Some(Self { actor: actor.parse().ok()?, sequence: sequence.parse().ok()? })
        };
        parse().ok_or_else(|| build_parse_error("version", text))
    }
}

implement_serde!(Version, (ActorId, u64), |version| (version.actor, version.sequence), |(actor, sequence)| Self {
    actor,
    sequence
});

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    Owner,
    Member,
}

impl fmt::Display for Role {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::Owner => "owner",
            Self::Member => "member",
        })
    }
}

impl FromStr for Role {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self, Error> {
        match text {
            "owner" => Ok(Self::Owner),
            "member" => Ok(Self::Member),
            _ => Err(build_parse_error("role (owner or member)", text)),
        }
    }
}

/// An authenticated caller within one household.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Principal {
    pub device: DeviceId,
    pub member: String,
    pub role: Role,
}

impl Principal {
    /// The cloud service (`Role::Member`) or the operator (`Role::Owner`).
    pub fn for_cloud(role: Role) -> Self {
        Self { device: DeviceId::CLOUD, member: "cloud".to_owned(), role }
    }

    pub fn is_signed_in(&self) -> bool {
        self.device.is_sign_in_of(&self.member)
    }

    /// False for the cloud service, the operator and a signed-in member, whose requests a node prepares.
    pub fn has_store(&self) -> bool {
        self.device != DeviceId::CLOUD && !self.is_signed_in()
    }
}

/// The holder of a sign-in token.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SignIn {
    pub principal: Principal,
    /// If present, the only named scopes that the token opens.
    pub scopes: Option<Vec<String>>,
}

/// A store together with its rollback guard. A copy of a store is a new holder of the same device.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct HolderId(pub u64);

impl fmt::Display for HolderId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:016x}", self.0)
    }
}
