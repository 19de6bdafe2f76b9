//! The report as it is printed.

use std::cmp::Reverse;
use std::fmt;

use super::{Capped, Figures, Pools, Problem, Report, RoleCost, Setting, StreamReport};
use crate::usage::steady::Steady;
use crate::usage::{LAB, ROLES};

const MISSES_SHOWN: usize = 6;

fn or_dash(value: Option<impl fmt::Display>) -> String {
    value.map_or("-".into(), |value| value.to_string())
}

impl fmt::Display for Figures {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let percent = |share: f64| format!("{:.3}%", (share * 1e5).floor() / 1e3);
        let [whole, share] = [self.whole_in_10s, self.complete_in_10s].map(|share| or_dash(share.map(percent)));
        let [p50, p99, max] = [self.stored_p50_ms, self.stored_p99_ms, self.stored_max_ms].map(or_dash);
        write!(
            f,
            "{} flagged, {} refused, {} missed, {whole} whole and {share} complete in 10 s; ",
            self.flagged, self.refused, self.missed
        )?;
        write!(
            f,
            "stored after p50 {p50}, p99 {p99}, max {max} ms (p99 {} from the end; slowest found {})",
            or_dash(self.stored_after_end_p99_ms),
            or_dash(self.slowest_ms)
        )
    }
}

impl Report {
    /// All but what was checked, and the verdict.
    pub fn figures(&self) -> impl fmt::Display {
        fmt::from_fn(|f| self.write_figures(f))
    }

    fn write_figures(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { setting, load, .. } = self;
        let Setting { scenario, hosts, seconds, seed, store_medium, .. } = setting;
        writeln!(f, "{scenario}: {hosts} hosts, {seconds} s, seed {seed}, store on {store_medium}")?;
        let (requests, flagged, lag) = (load.requests_per_s, self.flagged_per_s, load.lag_max_ms);
        writeln!(f, "load      {requests} requests/s, {flagged} flagged/s, at most {lag} ms behind")?;
        writeln!(f, "thinning  {}", load.thinning)?;
        if let Some(Capped { cap, capacity, .. }) = &setting.capped {
            let (each, unit, pool) = (cap.cap, cap.unit(), setting.pool_size >> 20);
            writeln!(f, "capacity  {capacity} traces/s, with {each} {unit} for each coordinator; pools of {pool} MiB")?;
        }
        setting.faults.iter().take(20).try_for_each(|fault| writeln!(f, "fault     {fault}"))?;
        writeln!(f, "traces    {}", self.figures)?;
        for stream in self.by_stream.iter().filter(|stream| (1..self.figures.flagged).contains(&stream.figures.flagged))
        {
            writeln!(f, "          {}: {}", stream.name, stream.figures)?;
        }
        let classes = self.by_class.iter().map(|(class, figures)| (class.name(), figures));
        for (name, figures) in classes.chain(self.by_size.iter().map(|(&size, figures)| (size, figures))) {
            writeln!(f, "          {name}: {figures}")?;
        }
        if self.on_unharmed_hosts.flagged < self.figures.flagged {
            writeln!(f, "          on unharmed hosts: {}", self.on_unharmed_hosts)?;
        }
        if self.ran_on.flagged > 0 {
            writeln!(f, "          ran on: {}", self.ran_on)?;
        }
        if self.misses.count > 0 {
            writeln!(f, "misses    {:?}; {} examined", self.misses.causes, self.misses.examined.len())?;
            let mut shards = Vec::from_iter(&self.misses.by_shard);
            shards.sort_by_key(|&(_, count)| Reverse(count));
            shards.truncate(MISSES_SHOWN);
            writeln!(f, "          by coordinator {:?}; worst (shard, misses) {shards:?}", self.misses.by_coordinator)?;
            self.misses.examined.iter().take(MISSES_SHOWN).try_for_each(|miss| writeln!(f, "          {miss}"))?;
        }
        writeln!(f, "polls     {:?}", self.polling)?;
        for (class, counts) in self.accounts.ledger.iter().filter(|(_, counts)| counts.fired > 0) {
            writeln!(
                f,
                "ledger    {}: the lab fired {}; {counts:?}",
                class.name(),
                self.accounts.triggers_fired[class]
            )?;
        }
        writeln!(f, "gaps      {:?} in first revisions; {} traces have later ones", self.gaps, self.later_revisions)?;
        if !self.doubts.is_empty() {
            writeln!(f, "doubts    {:?} in whole traces", self.doubts)?;
        }
        if self.figures.refused > 0 {
            writeln!(f, "refusals  {:?}, as lookups gave them", self.refusals)?;
            let (triggers, hosts) = (&self.accounts.triggers_refused, self.accounts.hosts_with_refusals);
            writeln!(f, "          {triggers:?} triggers on {hosts} hosts, by the ledger")?;
        }
        let (pin, read, search) = (or_dash(self.pin_max_ms), or_dash(self.read_p99_ms), or_dash(self.search_p99_ms));
        let missing = or_dash(self.pin_missing_max_ms);
        writeln!(f, "times     slowest pin {missing} to {pin} ms, read p99 {read} ms, search p99 {search} ms")?;
        if let Some((p50, p99)) = self.shown_p50_ms.zip(self.shown_p99_ms) {
            writeln!(f, "drafts    shown after p50 {p50}, p99 {p99} ms")?;
        }
        for role in ROLES {
            let RoleCost { cores, peak_memory_bytes, largest_process_bytes, .. } = self.by_role[role];
            let (all, largest) = (peak_memory_bytes >> 20, largest_process_bytes >> 20);
            let note = if role == ROLES[LAB] { ", rings included" } else { "" };
            writeln!(f, "cost      {role}: {cores:.2} cores, {all} MiB{note}, largest process {largest} MiB")?;
        }
        let (per_core, best) = (self.traces_per_s_per_coordinator_core, self.best_stored_per_s);
        writeln!(f, "          {per_core} traces/s for each coordinator core; at best {best} stored/s")?;
        let is_phase = |stream: &&StreamReport| stream.figures.flagged > 0 && stream.until_s - stream.from_s > 2.0;
        for StreamReport { name, from_s, until_s, stored_per_s, cost, .. } in self.by_stream.iter().filter(is_phase) {
            let [agents, coordinators, stores] = [cost.agent_cores, cost.coordinator_cores, cost.store_cores];
            write!(
                f,
                "          during {name}: {stored_per_s} stored/s, {:.1} MB/s; ",
                cost.network_bytes_per_s / 1e6
            )?;
            if let Some(capped) = &setting.capped {
                write!(f, "{:.0}% of the caps; ", 100.0 * capped.used_in(*from_s as usize..*until_s as usize))?;
            }
            writeln!(f, "cores: agents {agents:.2}, coordinators {coordinators:.2}, store nodes {stores:.2}")?;
        }
        if let Pools { evicting, history_ms: [Some(least), Some(median), Some(most)] } = self.pools {
            writeln!(f, "pools     {evicting} evict, and hold {least} to {most} ms; the median is {median}")?;
        }
        writeln!(f, "network   {:.2} MB/s between nodes", self.cost.network_bytes_per_s / 1e6)?;
        setting.steady.iter().try_for_each(|steady| write!(f, "{steady}"))?;
        setting.starved.iter().try_for_each(|starved| write!(f, "{starved}"))?;
        for role in ROLES {
            let mut own = Vec::from_iter(setting.by_machine.iter().filter(|machine| machine.role == role));
            own.sort_by_key(|machine| Reverse(machine.stolen));
            let each = Vec::from_iter(own.iter().map(|it| format!("{}: {}%", it.machine, it.stolen)));
            if !each.is_empty() {
                writeln!(f, "stolen    from {role} machines {}", each.join(", "))?;
            }
        }
        setting.drained.iter().try_for_each(|drained| writeln!(f, "drain     {drained}"))?;
        writeln!(f, "rings     {} overflowed", load.hosts_whose_ring_overflowed)
    }
}

impl fmt::Display for Steady {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [sent, across] = [self.sent_by_coordinators(), self.across_zones()].map(or_dash);
        let seconds = &self.seconds;
        writeln!(
            f,
            "steady    seconds {seconds:?}: for a trace, coordinators send {sent} B and {across} B cross zones"
        )?;
        for (name, flow) in &self.flows {
            let [all, across] = [flow.bytes, flow.across_zones].map(|bytes| or_dash(self.per_trace(bytes)));
            writeln!(f, "          {name}: {all} B, of which {across} B cross zones")?;
        }
        for (node, threads) in &self.threads {
            let busy = threads.iter().filter(|(_, share)| *share >= 0.005);
            let busy = Vec::from_iter(busy.map(|(name, share)| format!("{name} {:.0}%", 100.0 * share)));
            writeln!(f, "threads   {node}: {}", busy.join(", "))?;
        }
        Ok(())
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.write_figures(f)?;
        let checked = &self.checked;
        let (spans, unflagged, pins, reads) = (checked.spans, checked.unflagged_requests, checked.pins, checked.reads);
        let (percent, fates) = (100.0 * checked.share_of_flagged, &checked.fates);
        write!(f, "checked   {percent:.1}% of the flagged traces, {fates:?}: {spans} spans; ")?;
        writeln!(f, "{unflagged} unflagged requests, {pins} pins, {reads} reads under load")?;
        for reading in &self.gate_readings {
            writeln!(
                f,
                "gate      {:?} {}: {reading}",
                self.setting.gate,
                if reading.holds() { "holds" } else { "FAILS" }
            )?;
        }
        for Problem { promise, kind, count, examples } in &self.problems {
            writeln!(f, "VIOLATION {promise}: {kind} ({count})")?;
            examples.iter().try_for_each(|example| writeln!(f, "          {example}"))?;
        }
        write!(f, "{}", if self.problems.is_empty() { "passed" } else { "FAILED" })
    }
}
