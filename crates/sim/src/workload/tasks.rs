//! Clients that follow a protocol of several steps, written as futures that the workload polls.

use std::{cell::RefCell, rc::Rc};

use futures::{FutureExt, channel::oneshot, future::LocalBoxFuture};
use rand::Rng;
use vatwork_abi::{
    ModuleHash, Outcome,
    services::{UPGRADE, UpgradeArguments, UpgradeOptions},
};
use vatwork_checker::Actor;
use vatwork_native_engine::to_value;
use vatwork_types::{
    MonotonicTime,
    control::ControlRequest,
    request::{Principal, RequestBody, Response},
    session::{Capability, SessionOperation},
};

use super::{Expectation, Workload};
use crate::{
    cluster::{Delay, OPERATOR},
    model::Identity,
};

const SESSION_RETRY_DELAY: Delay = Delay::from_micros(50_000, 100_000);

type Action = Box<dyn FnOnce(&mut Workload)>;

/// A task's access to the workload, which it cannot borrow across a suspension.
#[derive(Clone)]
pub struct TaskContext {
    actions: Rc<RefCell<Vec<Action>>>,
    /// The sender of the requests that need no session.
    principal: Principal,
}

impl Default for TaskContext {
    fn default() -> Self {
        Self { actions: Rc::default(), principal: OPERATOR }
    }
}

#[derive(Default)]
pub(super) struct Tasks {
    context: TaskContext,
    running: Vec<(&'static str, LocalBoxFuture<'static, ()>)>,
    timers: Vec<(MonotonicTime, oneshot::Sender<()>)>,
}

impl TaskContext {
    pub fn with_principal(&self, principal: Principal) -> Self {
        Self { principal, ..self.clone() }
    }

    /// Takes no simulated time.
    pub async fn access_workload<T: 'static>(
        &self,
        action: impl FnOnce(&mut Workload) -> T + 'static,
    ) -> T {
        let (sender, receiver) = oneshot::channel();
        self.actions.borrow_mut().push(Box::new(|workload| _ = sender.send(action(workload))));
        receiver.await.expect("the workload runs every action")
    }

    pub async fn send_request(&self, body: RequestBody) -> Response {
        let principal = self.principal;
        let receiver = self.access_workload(move |workload| {
            let node = workload.choose_node();
            workload
                .submit_to_node(node, principal, body, None, Expectation::Any)
                .observe_response()
        });
        receiver.await.await.expect("a request without a session is not cancelled")
    }

    /// Returns `None` if the workload has closed `session`, or has seen it expire.
    pub(super) async fn send_operation(
        &self,
        session: Actor,
        operation: SessionOperation,
        expectation: Expectation,
    ) -> Option<Response> {
        let receiver = self.access_workload(move |workload| {
            workload.get_session(session).id?;
            Some(workload.submit_operation(session, operation, expectation).observe_response())
        });
        receiver.await?.await.ok()
    }

    /// Uses any session, and another one if that ends before the answer.
    pub async fn request_upgrade(
        &self,
        component: Actor,
        module: ModuleHash,
        options: UpgradeOptions,
    ) -> Outcome {
        loop {
            if let Some(Response::Settled(outcome)) =
                self.attempt_upgrade(component, module, options.clone()).await
            {
                return outcome;
            }
            self.sleep_for(SESSION_RETRY_DELAY).await;
        }
    }

    async fn attempt_upgrade(
        &self,
        component: Actor,
        module: ModuleHash,
        options: UpgradeOptions,
    ) -> Option<Response> {
        let session = self.access_workload(Workload::choose_session).await?;
        let id = self.access_workload(move |workload| workload.component_ids[&component]).await;
        let (import, identity) =
            (SessionOperation::Import(Capability::Admin(id)), Identity::Admin(component));
        let response =
            self.send_operation(session, import, Expectation::Imported(identity)).await?;
        let Response::Imported(admin) = response else { return None };
        let receiver = self.access_workload(move |workload| {
            workload.get_session(session).id?;
            let arguments = workload.create_start_arguments(session);
            let arguments =
                to_value(UpgradeArguments { module: Some(module), arguments, options, key: None });
            Some(workload.submit_call(session, admin, UPGRADE, arguments).observe_response())
        });
        receiver.await?.await.ok()
    }

    pub async fn send_control(&self, request: ControlRequest) -> Response {
        self.send_request(RequestBody::Control(request)).await
    }

    pub async fn sleep_for(&self, delay: Delay) {
        let (sender, receiver) = oneshot::channel();
        self.access_workload(move |Workload { cluster, tasks, .. }| {
            tasks.timers.push((cluster.time + delay.sample(&mut cluster.random), sender));
        })
        .await;
        receiver.await.expect("every timer fires");
    }

    pub async fn sample_bool(&self, probability: f64) -> bool {
        self.access_workload(move |workload| workload.cluster.random.random_bool(probability)).await
    }
}

impl Workload {
    /// The task must end once the faults have stopped, or the run fails its progress check.
    pub fn spawn_task(
        &mut self,
        name: &'static str,
        run: impl AsyncFnOnce(&TaskContext) + 'static,
    ) {
        let context = self.tasks.context.clone();
        self.tasks.running.push((name, async move { run(&context).await }.boxed_local()));
    }

    pub fn is_task_running(&self, name: &str) -> bool {
        self.tasks.running.iter().any(|(task_name, _)| *task_name == name)
    }

    pub fn find_running_task(&self) -> Option<&'static str> {
        self.tasks.running.first().map(|(name, _)| *name)
    }

    /// Returns once every task waits for a response or a timer.
    pub(super) fn poll_tasks(&mut self) {
        for (_, sender) in self.tasks.timers.extract_if(.., |(time, _)| *time <= self.cluster.time)
        {
            _ = sender.send(());
        }
        loop {
            self.tasks.running.retain_mut(|(_, task)| task.now_or_never().is_none());
            let actions = self.tasks.context.actions.take();
            if actions.is_empty() {
                break;
            }
            actions.into_iter().for_each(|action| action(self));
        }
        // A task that has dropped a future no longer resends its request.
        self.cancel_requests(|request| {
            request.observer.as_ref().is_some_and(oneshot::Sender::is_canceled)
        });
    }
}
