//! A booking that was planned offline is refused, because another device has added a rule since.
//!
//! `cargo run -p homestate --example refused_flight -- DIRECTORY INVITE INVITE`

use std::{path::Path, sync::Arc};

use homestate::{
    Device, Options, Result,
    action::{Action, ActionState, FileGuard},
};

async fn join_household(directory: &Path, name: &str, invite: &str) -> Result<Device> {
    let options = Options { guard: Arc::new(FileGuard::new(directory.join("guards"))), ..Options::default() };
    Device::join(directory.join(name), name, invite, options).await
}

fn plan_booking(device: &Device, request_id: &str) -> Result<Action> {
    Ok(Action { reads: vec![device.list("rule/")?.token], ..Action::new(request_id, "book_flight") })
}

#[tokio::main]
async fn main() -> Result<()> {
    let [directory, laptop_invite, phone_invite] = &Vec::from_iter(std::env::args().skip(1))[..] else {
        eprintln!("usage: refused_flight DIRECTORY INVITE INVITE");
        std::process::exit(2);
    };
    let laptop = join_household(Path::new(directory), "laptop", laptop_invite).await?;
    let phone = join_household(Path::new(directory), "phone", phone_invite).await?;

    assert_eq!(laptop.submit_action(plan_booking(&laptop, "red-eye")?)?.state, ActionState::Held);
    phone.put("rule/no-red-eye", "Keine Nachtflüge")?;
    phone.sync().await?;
    laptop.sync().await?;
    let status = laptop.get_action_status("red-eye")?;
    assert_eq!(status.state, ActionState::Refused);
    println!("red-eye: refused, because {:?} changed", status.changed_keys);

    laptop.submit_action(plan_booking(&laptop, "day")?)?;
    laptop.sync().await?;
    assert_eq!(laptop.get_action_status("day")?.state, ActionState::Committed);
    println!("day: committed");
    tokio::join!(laptop.close(), phone.close());
    Ok(())
}
