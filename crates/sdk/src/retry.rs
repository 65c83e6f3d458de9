//! The built-in handler behind `retry_on_upgrade`.

use vatwork_abi::{NameKind, Outcome, Record, ReplyMode};

use crate::{
    AnyValue, Handler, HandlerInput, Promise, Reason, Rejection, Resolver, Result, UpgradeMarker,
    call::Message,
    create_promise,
    prelude::data,
    record::Stored,
    runtime::{
        component::{HandlerEntry, RecordType},
        host::request_name,
    },
};

pub(crate) static RETRY_HANDLER: HandlerEntry = HandlerEntry {
    name: vatwork_abi::RETRY_HANDLER,
    context: RecordType::of::<Attempt>(),
    describe_outcomes: crate::Outcome::<AnyValue>::describe_outcomes,
    has_receiver: false,
    must_complete: true,
    invoke: handle_outcome,
};

#[data]
struct Attempt {
    message: Message,
    result: Promise<AnyValue>,
    /// Durable; decides the promise that the author holds.
    resolver: Resolver<AnyValue>,
    /// For each component, the latest incarnation whose end caused a retry.
    handled_upgrades: Vec<UpgradeMarker>,
}

#[track_caller]
pub(crate) fn call_with_retry(message: Message) -> Promise<AnyValue> {
    let has_resolver = message.arguments.slots.iter().any(|name| name.kind == NameKind::Resolver);
    assert!(!has_resolver, "retry_on_upgrade cannot resend an argument that holds a resolver");
    let (promise, resolver) = create_promise();
    send_attempt(message, resolver.into_durable(), Vec::new());
    promise
}

fn send_attempt(
    message: Message,
    resolver: Resolver<AnyValue>,
    handled_upgrades: Vec<UpgradeMarker>,
) {
    let result = Promise::from_name(request_name(message.clone().into_syscall(ReplyMode::Promise)));
    let attempt = Attempt { message, result, resolver, handled_upgrades };
    result.watch(Handler::new(RETRY_HANDLER.name, None, &attempt));
}

fn handle_outcome(context: &Record, mut outcomes: Vec<Outcome>) -> Result<()> {
    let Attempt { message, result, resolver, mut handled_upgrades } =
        Stored::from_record(context).value;
    let rejection = outcomes.pop().and_then(Outcome::err).map(Rejection::from);
    let is_new = |upgrade: &UpgradeMarker| {
        handled_upgrades.iter().all(|handled| {
            handled.component != upgrade.component || handled.incarnation < upgrade.incarnation
        })
    };
    // A marker among the causes is ignored: a callee could supply a new one for every attempt.
    if let Some(&Reason::Upgraded(upgrade)) = rejection.as_ref().map(Rejection::get_reason)
        && is_new(&upgrade)
    {
        handled_upgrades.retain(|handled| handled.component != upgrade.component);
        handled_upgrades.push(upgrade);
        send_attempt(message, resolver, handled_upgrades);
    } else {
        resolver.follow(result);
    }
    Ok(())
}
