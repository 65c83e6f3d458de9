//! The phases of a run: deploy, warm up, measure, drain, audit, check and report.

use std::{fs::File, io::Write, path::Path, sync::Arc, time::Duration};

use anyhow::{Context as _, Result};
use tokio::{net::TcpListener, time::timeout};
use vatwork_checker::{CheckReport, check_history};

use crate::{
    FaultKind, FaultOptions, Report,
    generator::{LoadCommand, Measurement, Schedule},
    report::{
        LoadFigures, Settings, disruption::find_disruptions, name_unit_figures, plot::Plot,
        resources::ResourceUsage, series::compute_series, timeline::BUCKET_US,
    },
    run::{
        faults::inject_faults,
        forgery::probe_forged_names,
        load_token::LoadToken,
        ramp::{RampResult, StepFigures},
        remote_generators::RemoteGenerators,
        settling::{SettlingResult, SettlingStep},
        spare_shards::choose_spare_shards,
        target::LocalTarget,
        worker_pool::WorkerPool,
    },
    workload::{Context, Figures, LoadOptions, Workload, context::Environment, recorder::History},
};

/// Time for the schedule to reach every worker.
const START_DELAY_US: u64 = 100_000;
/// The limit on deploying and on auditing, up to scale 1.
const PHASE_TIMEOUT: Duration = Duration::from_secs(600);

pub(crate) struct Coordinator<'a, W> {
    pub workload: Arc<W>,
    pub environment: Environment,
    /// In each generator process.
    pub thread_count: u32,
    pub target: Option<&'a LocalTarget>,
    pub fault_options: &'a FaultOptions,
    pub directory: &'a Path,
}

impl<W: Workload> Coordinator<'_, W> {
    /// Once the load has started, a failure of the workload still gives a report.
    pub async fn run_phases(
        &self,
        mut history: History,
        listener: Option<(TcpListener, &LoadToken)>,
        plot_file: Option<File>,
    ) -> Result<Report> {
        let Self { ref workload, ref environment, thread_count, .. } = *self;
        let recorder = history.create_recorder();
        let mut context =
            environment.clone().create_context(environment.worker_count, recorder).await?;
        if self.fault_options.faults.contains(&FaultKind::LoseShard) {
            context.spare_shards = choose_spare_shards(&context.client.get_topology())?.into();
        }
        let context = &context;
        context.options.settling.apply_switch(context).await?;
        let (deployment, mut controller) =
            run_phase("deployment", context, workload.deploy(context)).await?;
        let deployment = Arc::new(deployment);

        let mut pool =
            WorkerPool::create(workload, &deployment, environment, &mut history, 0..thread_count)
                .await?;
        let mut remotes = match listener {
            Some(listener) => {
                RemoteGenerators::accept(listener, &**workload, &deployment, context, thread_count)
                    .await?
            }
            None => RemoteGenerators::default(),
        };
        ResourceUsage::connect_to_nodes(context).await;
        let (schedule, settling, ramp) = warm_up(context, &mut pool, &mut remotes).await?;
        let start_us =
            schedule.measurement_start_us + settling.get_duration_us() + ramp.get_duration_us();
        let scenario = workload.run_scenario(context, &deployment, &mut controller);
        let period = self.run_measured_period(context, start_us, scenario, &pool, &mut remotes);
        let (usage, scenario_result) = tokio::select! {
            output = ResourceUsage::measure_during(context, period) => output,
            never = pool.show_progress(&context.progress) => match never {},
        };

        context.progress.set_status(String::new());
        context.report_progress("Waiting for the last replies, then auditing");
        let mut measurement = pool.collect_measurements(schedule).await?;
        let remote_histories = remotes.collect_results(&mut measurement, self.directory).await?;
        // The workload's figures must not include the steps.
        let settling = settling.take_steps(&mut measurement.timeline, &self.list_class_names());
        let steps = ramp.take_steps(&mut measurement.timeline, &self.list_class_names());
        let figures = run_phase("audit", context, async {
            // The audit would wait for a cluster that has stopped answering.
            let count = measurement.unanswered_count;
            anyhow::ensure!(count == 0, "unanswered_count={count} calls timed out");
            probe_forged_names(context).await?;
            workload.audit(context, &deployment, controller, &measurement.timeline).await
        })
        .await;

        context.report_progress("Checking the history");
        let checker = check_history(File::open(history.finish(remote_histories)?)?)?;
        self.create_report(
            context,
            (measurement, settling, steps, ramp.measured_rate),
            &usage,
            scenario_result.and(figures),
            checker,
            plot_file,
        )
    }

    /// Returns at the end of the measured period. The workers get their stop time even on failure.
    async fn run_measured_period(
        &self,
        context: &Context,
        start_us: u64,
        scenario: impl Future<Output = Result<()>>,
        pool: &WorkerPool,
        remotes: &mut RemoteGenerators,
    ) -> Result<()> {
        context.report_progress("Measuring");
        let duration_us = context.options.duration.as_micros() as u64;
        let faults = async {
            let Some(target) = self.target else { return Ok(()) };
            inject_faults(context, target, self.fault_options, start_us + duration_us).await
        };
        let (scenario_result, fault_result) = tokio::join!(scenario, faults);
        let elapsed_us = context.clock.get_time_us() + START_DELAY_US - start_us;
        let stop_us = start_us + duration_us.max(elapsed_us).next_multiple_of(BUCKET_US);
        remotes.send_command(&pool.state, LoadCommand::Stop { time_us: stop_us }).await?;
        context.clock.sleep_until(stop_us).await;
        fault_result.and(scenario_result.context("the scenario failed"))
    }

    fn list_class_names(&self) -> Vec<&'static str> {
        [self.workload.get_class_names(), &["failed"]].concat()
    }

    fn create_report(
        &self,
        context: &Context,
        (mut measurement, settling, ramp, rate): (
            Measurement,
            Vec<SettlingStep>,
            Vec<StepFigures>,
            Option<f64>,
        ),
        usage: &ResourceUsage,
        figures: Result<Figures>,
        checker: CheckReport,
        plot_file: Option<File>,
    ) -> Result<Report> {
        let class_names = &self.list_class_names();
        let all_classes: Vec<_> = (0..class_names.len()).collect();
        let settings = Settings::new(&*self.workload, context, rate);
        let load = LoadFigures::new(&mut measurement, class_names, context.options.rate.is_some());
        let (timeline, markers) = (&measurement.timeline, &context.progress.finish());
        let unit = self.workload.get_unit_name();
        if let Some(mut file) = plot_file {
            let subtitle = format!("{settings}, {:.0} {unit}s/s", load.messages_per_second);
            let svg = Plot { subtitle, timeline, class_names, markers }.to_string();
            file.write_all(svg.as_bytes()).context("cannot write the --report file")?;
        }
        let violation_count = checker.get_violation_count();
        let failure = match &figures {
            Err(error) => Some(format!("{error:#}; the checked history may be incomplete")),
            Ok(_) if violation_count > 0 => {
                Some(format!("the checker found violation_count={violation_count}"))
            }
            Ok(_) => None,
        };
        let resources = usage.compute_figures(timeline);
        Ok(Report {
            settings,
            unit_figures: name_unit_figures(unit, &load, &resources),
            resources,
            series: compute_series(timeline, &all_classes, &usage.memory_samples),
            load,
            figures: figures.unwrap_or_default(),
            settling,
            ramp,
            disruptions: find_disruptions(timeline, &all_classes, markers),
            violation_count,
            checker,
            failure,
        })
    }
}

/// Starts the load, and returns at the start of the measured period.
async fn warm_up(
    context: &Context,
    pool: &mut WorkerPool,
    remotes: &mut RemoteGenerators,
) -> Result<(Schedule, SettlingResult, RampResult)> {
    context.report_progress("Warming up");
    let warmup_start_us = context.clock.get_time_us() + START_DELAY_US;
    let measurement_start_us = warmup_start_us + context.options.warmup.as_micros() as u64;
    let schedule = Schedule { warmup_start_us, measurement_start_us };
    pool.start_load(schedule);
    remotes.start_load(schedule).await?;
    let LoadOptions { ramp, settling, rate: full_rate, .. } = &*context.options;
    let mut set_rate = async |rate: Option<f64>, is_ramping| {
        let factor = rate.zip(*full_rate).map_or(1.0, |(rate, full_rate)| rate / full_rate);
        remotes.send_command(&pool.state, LoadCommand::SetRate { factor, is_ramping }).await?;
        anyhow::Ok(pool.state.take_step_counts())
    };
    let has_steps = !ramp.rates.is_empty() || !settling.max_settling_time.is_zero();
    set_rate(ramp.rates.first().copied(), has_steps).await?;
    context.clock.sleep_until(measurement_start_us).await;
    let settling = settling.run_steps(context, measurement_start_us).await;
    let ramp_start_us = measurement_start_us + settling.get_duration_us();
    let run_step = async |rate, end_offset_us| {
        set_rate(Some(rate), true).await?;
        context.clock.sleep_until(ramp_start_us + end_offset_us).await;
        let counts = set_rate(Some(rate), true).await?;
        context.report_progress(ramp.describe_step(rate, counts));
        Ok(counts)
    };
    let result = ramp.run_steps(*full_rate, run_step).await?;
    set_rate(result.measured_rate, false).await?;
    Ok((schedule, settling, result))
}

async fn run_phase<T>(
    name: &str,
    context: &Context,
    phase: impl Future<Output = Result<T>>,
) -> Result<T> {
    let limit = PHASE_TIMEOUT.mul_f64(context.options.scale.max(1.0));
    let result = timeout(limit, phase)
        .await
        .with_context(|| format!("the {name} exceeded timeout={limit:?}"))?;
    result.with_context(|| format!("the {name} failed"))
}
