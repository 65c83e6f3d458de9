//! The order guarantees of `docs/guarantees.md`, as predicates on a finished [history](super::history).
//!
//! Where a guarantee names a moment that no component can observe, such as a proof's arrival, the oracle uses
//! the earliest moment that it can have been. So it can miss a violation, and never reports a false one.

use std::collections::{BTreeMap, BTreeSet};

use super::history::{Action, Actor, Delivery, Id, ResultKind, Target};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Rule {
    /// An event is delivered at most once, with the decided outcome. Messages keep their sender's order.
    Delivery,
    /// Once its sender knows what a promise has resolved to, a message to that promise precedes its later ones.
    MessageFollowsResolvedPromise,
    ProofFollowsMessages,
    ProofFollowsResults,
    /// A proof is about a component that has exited.
    ProofIsTrue,
    TimerIsNotEarly,
    TimerFollowsMessages,
    TimerFollowsResults,
    UnorderedTimerFollowsLocalMessages,
    /// After the faults end, every event of a live component is delivered.
    Completion,
    /// No frame goes to a shard that hosts nothing.
    Locality,
}

#[derive(Default)]
pub struct Verdict {
    pub violations: Vec<(Rule, String)>,
    /// How often each rule has applied.
    pub check_counts: BTreeMap<Rule, u64>,
}

impl Verdict {
    /// `evidence` is the deliveries that show the violation.
    pub fn check_rule(&mut self, rule: Rule, holds: bool, subject: Id, evidence: &[&Delivery]) {
        *self.check_counts.entry(rule).or_default() += 1;
        if !holds {
            let evidence = BTreeMap::from_iter(evidence.iter().map(|step| (step.sequence, step)));
            let lines = String::from_iter(evidence.values().map(|step| format!("\n  {step:?}")));
            self.violations.push((rule, format!("subject={subject}{lines}")));
        }
    }
}

/// A promise's chain of followers.
struct Chain<'a> {
    /// The deliveries that have used a resolver, from the promise to the end of the chain.
    links: Vec<(&'a Delivery, &'a Action)>,
    /// `None` if no component has decided it.
    result: Option<ResultKind>,
    /// Set if it ends at a monitor.
    monitored: Option<Actor>,
}

impl<'a> Chain<'a> {
    fn iter_steps(&self) -> impl Iterator<Item = &'a Delivery> {
        self.links.iter().map(|(step, _)| *step)
    }

    fn is_fulfilled(&self) -> bool {
        self.result.is_some_and(|result| result != ResultKind::Error)
    }
}

pub struct Oracle<'a> {
    /// The shard of each component.
    shards: &'a [u32],
    /// Those whose proofs have waited for a message until an operator terminated them.
    terminated_actors: &'a BTreeSet<Actor>,
    /// In order of execution.
    steps: Vec<&'a Delivery>,
    /// Each action, with its delivery.
    actions: Vec<(&'a Delivery, &'a Action)>,
    /// The action that created each event.
    causes: BTreeMap<Id, (&'a Delivery, &'a Action)>,
    /// The action that used each promise's resolver, or that created a monitor.
    decisions: BTreeMap<Id, (&'a Delivery, &'a Action)>,
    deliveries: BTreeMap<Id, &'a Delivery>,
    exits: BTreeMap<Actor, &'a Delivery>,
}

impl<'a> Oracle<'a> {
    pub fn new(
        deliveries: &'a [Vec<Delivery>],
        shards: &'a [u32],
        terminated_actors: &'a BTreeSet<Actor>,
    ) -> Self {
        let mut steps = Vec::from_iter(deliveries.iter().flatten());
        steps.sort_by_key(|step| step.sequence);
        let actions = Vec::from_iter(
            steps.iter().flat_map(|step| step.actions.iter().map(move |action| (*step, action))),
        );
        let (mut causes, mut decisions, mut exits) =
            <(BTreeMap<_, _>, BTreeMap<_, _>, BTreeMap<_, _>)>::default();
        for &entry @ (step, action) in &actions {
            match *action {
                Action::Send { message: event, .. }
                | Action::Watch { watcher: event, .. }
                | Action::SetTimer { timer: event, .. } => drop(causes.insert(event, entry)),
                Action::Resolve { promise, .. }
                | Action::Follow { promise, .. }
                | Action::Retry { promise, .. }
                | Action::Monitor { promise, .. } => drop(decisions.insert(promise, entry)),
                Action::Exit => drop(exits.insert(step.actor, step)),
            }
        }
        let deliveries = steps.iter().filter_map(|step| Some((step.event?, *step))).collect();
        Self { shards, terminated_actors, steps, actions, causes, decisions, deliveries, exits }
    }

    fn trace_chain(&self, mut promise: Id) -> Chain<'a> {
        let mut chain = Chain { links: Vec::new(), result: None, monitored: None };
        let mut visited_promises = BTreeSet::new();
        while let Some(&link @ (step, action)) = self.decisions.get(&promise)
            && visited_promises.insert(promise)
        {
            match *action {
                Action::Follow { upstream, .. } => promise = upstream,
                // The caller holds that resolver, so its exit can reject the promise.
                Action::Retry { .. } if self.exits.contains_key(&step.actor) => break,
                Action::Retry { attempt, .. } => promise = attempt,
                Action::Resolve { result, .. } => chain.result = Some(result),
                Action::Monitor { component, .. } => {
                    chain.monitored = Some(component);
                    break;
                }
                _ => unreachable!("action={action:?} decides nothing"),
            }
            chain.links.push(link);
        }
        chain
    }

    fn precedes(&self, event: Id, step: &Delivery) -> bool {
        self.deliveries.get(&event).is_some_and(|earlier| earlier.sequence <= step.sequence)
    }

    /// Each watcher of `actor`, with the delivery that made it and the chains of its promises.
    fn iter_watchers(
        &self,
        actor: Actor,
    ) -> impl Iterator<Item = (Id, &'a Delivery, Vec<Chain<'a>>)> {
        self.actions.iter().filter_map(move |&(step, action)| match action {
            Action::Watch { watcher, promises } if step.actor == actor => {
                Some((*watcher, step, promises.iter().map(|id| self.trace_chain(*id)).collect()))
            }
            _ => None,
        })
    }

    /// Each message that was sent to a reference of `actor`, with the delivery that sent it.
    fn iter_direct_messages(&self, actor: Actor) -> impl Iterator<Item = (Id, &'a Delivery)> {
        self.actions.iter().filter_map(move |&(step, action)| match *action {
            Action::Send { message, target, .. } if target == Target::Component(actor) => {
                Some((message, step))
            }
            _ => None,
        })
    }

    /// The component that must get a message which `sender` sent to `target`. `terminate` cancels one to a
    /// promise that was undecided at the exit.
    fn find_receiver(&self, sender: Actor, target: Target) -> Option<Actor> {
        let chain = match target {
            Target::Component(actor) => return Some(actor),
            Target::Promise(promise) => self.trace_chain(promise),
        };
        let Some(ResultKind::Reference(actor)) = chain.result else { return None };
        let exit = self.exits.get(&sender).filter(|_| self.terminated_actors.contains(&sender));
        let exit_sequence = exit.map_or(u32::MAX, |exit| exit.sequence);
        chain.iter_steps().all(|step| step.sequence <= exit_sequence).then_some(actor)
    }

    /// Whether `sender` has exited, and has an undelivered message to a promise that no component has decided.
    /// An exit decides its monitors, unless its component is among `waiting_actors`, whose proofs are withheld.
    pub fn has_undecided_target(&self, sender: Actor, waiting_actors: &[Actor]) -> bool {
        let has_proof = |actor| self.exits.contains_key(&actor) && !waiting_actors.contains(&actor);
        let is_pending = |(step, action): &(&Delivery, &Action)| match **action {
            Action::Send { message, target: Target::Promise(promise), .. }
                if step.actor == sender && !self.deliveries.contains_key(&message) =>
            {
                let chain = self.trace_chain(promise);
                chain.result.is_none() && !chain.monitored.is_some_and(has_proof)
            }
            _ => false,
        };
        self.exits.contains_key(&sender) && self.actions.iter().any(is_pending)
    }

    /// A watcher that never ran counts as having one, unless all of its results are known.
    fn may_have_proof(&self, watcher: Id, chains: &[Chain]) -> bool {
        let is_unknown = |chain: &Chain| {
            matches!(chain.result, None | Some(ResultKind::Value { has_proof: true }))
        };
        (self.deliveries.get(&watcher)).map_or(chains.iter().any(is_unknown), |step| step.has_proof)
    }

    fn check_deliveries(&self, verdict: &mut Verdict) {
        for &step in &self.steps {
            let Some(event) = step.event else { continue };
            let is_unique = self.deliveries[&event].sequence == step.sequence;
            verdict.check_rule(Rule::Delivery, is_unique, event, &[step]);
            let cause = self.causes.get(&event);
            verdict.check_rule(Rule::Delivery, cause.is_some(), event, &[step]);
            if let Some((_, Action::Watch { promises, .. })) = cause {
                for (promise, is_fulfilled) in promises.iter().zip(&step.fulfillments) {
                    let chain = self.trace_chain(*promise);
                    let evidence = Vec::from_iter(chain.iter_steps().chain([step]));
                    let holds = chain.result.is_none() || chain.is_fulfilled() == *is_fulfilled;
                    verdict.check_rule(Rule::Delivery, holds, *promise, &evidence);
                }
            }
        }
        for actor in 0..self.shards.len() {
            let mut previous_messages = BTreeMap::new();
            for (message, send) in self.iter_direct_messages(actor) {
                let previous = previous_messages.insert(send.actor, message);
                if let Some((previous, step)) = previous.zip(self.deliveries.get(&message)) {
                    let holds = self.precedes(previous, step);
                    verdict.check_rule(Rule::Delivery, holds, previous, &[send, step]);
                }
            }
        }
    }

    /// The promises whose resolution the component learns from `action`, or else from the event of `step`.
    fn list_learned_promises(&self, step: &Delivery, action: Option<&Action>) -> Vec<Id> {
        match (action, step.event.and_then(|event| self.causes.get(&event))) {
            (Some(Action::Resolve { promise, .. }), _) => vec![*promise],
            (None, Some((_, Action::Watch { promises, .. }))) => promises.clone(),
            _ => Vec::new(),
        }
    }

    /// A component knows a resolution from its own delivery or watcher, for as long as it stores the promise.
    fn check_pipelined_messages(&self, actor: Actor, verdict: &mut Verdict) {
        let mut known_promises = BTreeSet::new();
        // The messages that wait for each promise, and those that have joined the order of each receiver.
        let mut waiting_messages = BTreeMap::<Id, Vec<Id>>::new();
        let mut joined_messages = BTreeMap::<Actor, Vec<Id>>::new();
        for &step in self.steps.iter().filter(|step| step.actor == actor) {
            for action in [None].into_iter().chain(step.actions.iter().map(Some)) {
                let mut promises = self.list_learned_promises(step, action);
                known_promises.extend(promises.iter().copied());
                match action {
                    Some(&Action::Send { message, target: Target::Promise(promise), .. }) => {
                        waiting_messages.entry(promise).or_default().push(message);
                        promises.extend(known_promises.get(&promise));
                    }
                    Some(&Action::Send {
                        message, target: Target::Component(receiver), ..
                    }) => {
                        let Some(later) = self.deliveries.get(&message) else { continue };
                        for earlier in joined_messages.remove(&receiver).unwrap_or_default() {
                            let (holds, send) =
                                (self.precedes(earlier, later), self.causes[&earlier].0);
                            let rule = Rule::MessageFollowsResolvedPromise;
                            verdict.check_rule(rule, holds, earlier, &[send, step, later]);
                        }
                    }
                    _ => {}
                }
                for promise in promises {
                    if let Some(ResultKind::Reference(receiver)) = self.trace_chain(promise).result
                    {
                        let messages = waiting_messages.remove(&promise).unwrap_or_default();
                        joined_messages.entry(receiver).or_default().extend(messages);
                    }
                }
            }
            known_promises.retain(|promise| step.stored_promises.contains(promise));
        }
    }

    /// A proof has not arrived before its component's exit, nor before the causes of its event.
    fn find_earliest_arrival(&self, step: &Delivery, exit: &Delivery) -> u32 {
        let (cause, action) = self.causes[&step.event.expect("a client sends no proof")];
        let promises =
            if let Action::Watch { promises, .. } = action { &promises[..] } else { &[] };
        let links = promises.iter().flat_map(|promise| self.trace_chain(*promise).links);
        links.map(|(link, _)| link.sequence).fold(cause.sequence.max(exit.sequence), u32::max)
    }

    /// Whether `chain` has a result that the component of `exit` decided or relayed, through followers that
    /// existed at `arrival`.
    fn is_result_of(chain: &Chain, exit: &Delivery, arrival: u32) -> bool {
        let is_own_link = |(step, action): &(&Delivery, &Action)| {
            step.actor == exit.actor && !matches!(action, Action::Retry { .. })
        };
        let Some(index) = chain.links.iter().rposition(is_own_link) else { return false };
        let (followers, upstream_links) = chain.links.split_at(index);
        chain.result.is_some()
            && followers.iter().all(|(step, _)| step.sequence <= arrival)
            && upstream_links.iter().all(|(step, _)| step.sequence <= exit.sequence)
    }

    fn check_proof(&self, step: &'a Delivery, component: Actor, verdict: &mut Verdict) {
        let exit = self.exits.get(&component).filter(|exit| exit.sequence < step.sequence);
        verdict.check_rule(Rule::ProofIsTrue, exit.is_some(), component as Id, &[step]);
        let Some(&exit) = exit else { return };
        let mut final_messages = BTreeSet::new();
        for &(send, action) in self.actions.iter().filter(|(send, _)| send.actor == component) {
            let Action::Send { message, target, .. } = *action else { continue };
            let delivery = self.deliveries.get(&message);
            if delivery.map(|step| step.actor).or(self.find_receiver(component, target))
                == Some(step.actor)
            {
                final_messages.insert(Some(message));
                let evidence =
                    Vec::from_iter([send, exit, step].into_iter().chain(delivery.copied()));
                let holds = self.precedes(message, step);
                verdict.check_rule(Rule::ProofFollowsMessages, holds, message, &evidence);
            }
        }
        let arrival = self.find_earliest_arrival(step, exit);
        // Joins with proofs can require contradictory orders.
        let may_have_cycle = self
            .iter_watchers(step.actor)
            .any(|(watcher, _, chains)| chains.len() > 1 && self.may_have_proof(watcher, &chains));
        for (watcher, watch, chains) in self.iter_watchers(step.actor) {
            let is_covered = watch.sequence <= arrival || final_messages.contains(&watch.event);
            let is_exempt = may_have_cycle && self.may_have_proof(watcher, &chains);
            let chain = chains.iter().find(|chain| Self::is_result_of(chain, exit, arrival));
            if let Some(chain) = chain.filter(|_| is_covered && !is_exempt) {
                let cause = self.causes[&step.event.expect("a client sends no proof")].0;
                let delivery = self.deliveries.get(&watcher).copied();
                let evidence = Vec::from_iter(
                    chain.iter_steps().chain([watch, exit, cause, step]).chain(delivery),
                );
                let holds = self.precedes(watcher, step);
                verdict.check_rule(Rule::ProofFollowsResults, holds, watcher, &evidence);
            }
        }
    }

    fn check_timer(&self, step: &'a Delivery, verdict: &mut Verdict) {
        let Some(&(start, &Action::SetTimer { timer, delay, is_ordered })) =
            step.event.and_then(|event| self.causes.get(&event))
        else {
            return;
        };
        // Time without a leader makes it due later.
        let due_time = start.time + delay;
        verdict.check_rule(Rule::TimerIsNotEarly, step.time >= due_time, timer, &[start, step]);
        let mut check_event = |rule, event, causes: &[&Delivery]| {
            if causes.iter().all(|cause| cause.time < due_time) {
                let delivery = self.deliveries.get(&event).copied();
                let evidence =
                    Vec::from_iter(causes.iter().copied().chain([start, step]).chain(delivery));
                verdict.check_rule(rule, self.precedes(event, step), event, &evidence);
            }
        };
        // Only a proof makes a saved message wait, and a component that exits may not have seen it.
        let has_no_waits = !self.exits.contains_key(&step.actor)
            && !self.steps.iter().any(|other| other.actor == step.actor && other.has_proof);
        for (message, send) in self.iter_direct_messages(step.actor) {
            if is_ordered {
                check_event(Rule::TimerFollowsMessages, message, &[send]);
            } else if has_no_waits && self.shards[send.actor] == self.shards[step.actor] {
                check_event(Rule::UnorderedTimerFollowsLocalMessages, message, &[send]);
            }
        }
        for (watcher, watch, chains) in self.iter_watchers(step.actor).filter(|_| is_ordered) {
            // An error may be in back-off.
            if chains.iter().all(Chain::is_fulfilled) {
                let causes =
                    Vec::from_iter(chains.iter().flat_map(Chain::iter_steps).chain([watch]));
                check_event(Rule::TimerFollowsResults, watcher, &causes);
            }
        }
    }

    /// Whether `promise` waits for a component that never exits. Every other one settles when the run ends.
    fn may_stay_unsettled(&self, promise: Id, visited_promises: &mut BTreeSet<Id>) -> bool {
        if !visited_promises.insert(promise) {
            return false;
        }
        match self.decisions.get(&promise).map(|(_, action)| *action) {
            Some(Action::Monitor { component, .. }) => !self.exits.contains_key(component),
            Some(Action::Follow { upstream, .. } | Action::Retry { attempt: upstream, .. }) => {
                self.may_stay_unsettled(*upstream, visited_promises)
            }
            Some(_) => false,
            // Its resolver may be in any message that waits for a promise.
            None => self.actions.iter().any(|(_, action)| {
                matches!(action, Action::Send { message, target: Target::Promise(target), .. }
                    if !self.deliveries.contains_key(message) && self.may_stay_unsettled(*target, visited_promises))
            }),
        }
    }

    fn check_completion(&self, verdict: &mut Verdict) {
        for (&event, &(step, action)) in &self.causes {
            let receiver = match action {
                Action::Send { target, .. } => self.find_receiver(step.actor, *target),
                Action::Watch { promises, .. } => {
                    let is_open = |id: &Id| self.may_stay_unsettled(*id, &mut BTreeSet::new());
                    (!promises.iter().any(is_open)).then_some(step.actor)
                }
                _ => Some(step.actor),
            };
            if receiver.is_some_and(|actor| !self.exits.contains_key(&actor)) {
                let holds = self.deliveries.contains_key(&event);
                verdict.check_rule(Rule::Completion, holds, event, &[step]);
            }
        }
    }

    pub fn check_history(&self, verdict: &mut Verdict) {
        self.check_deliveries(verdict);
        (0..self.shards.len()).for_each(|actor| self.check_pipelined_messages(actor, verdict));
        for &step in &self.steps {
            step.proofs.iter().for_each(|component| self.check_proof(step, *component, verdict));
            self.check_timer(step, verdict);
        }
        self.check_completion(verdict);
    }
}
