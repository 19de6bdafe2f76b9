//! Where a whole machine's CPU time went, and how much of it the hypervisor gave to others.

use serde::{Deserialize, Serialize};

/// From the first line of `/proc/stat`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Ticks {
    computing: u64,
    idle: u64,
    stolen: u64,
}

impl Ticks {
    pub fn read() -> Self {
        std::fs::read_to_string("/proc/stat").ok().and_then(|stat| Self::parse(&stat)).unwrap_or_default()
    }

    fn parse(stat: &str) -> Option<Self> {
        let counts = stat.split_whitespace().skip(1).take(8).map(|count| count.parse().ok());
        let counts: [u64; 8] = counts.collect::<Option<Vec<_>>>()?.try_into().ok()?;
        let [user, nice, system, idle, disk, interrupts, soft_interrupts, stolen] = counts;
        Some(Self { computing: user + nice + system + interrupts + soft_interrupts, idle: idle + disk, stolen })
    }

    pub fn since(self, before: Self) -> Self {
        Self {
            computing: self.computing.saturating_sub(before.computing),
            idle: self.idle.saturating_sub(before.idle),
            stolen: self.stolen.saturating_sub(before.stolen),
        }
    }

    fn all(self) -> u64 {
        self.computing + self.idle + self.stolen
    }
}

/// One machine during the load, in percent of its cores' time.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct MachineTime {
    pub machine: u32,
    pub role: &'static str,
    pub computing: u64,
    pub stolen: u64,
    pub stolen_in_worst_second: u64,
}

impl MachineTime {
    pub fn of(machine: u32, role: &'static str, seconds: &[Ticks]) -> Self {
        let percent = |seconds: &[Ticks], part: fn(&Ticks) -> u64| {
            100 * seconds.iter().map(part).sum::<u64>() / seconds.iter().map(|it| it.all()).sum::<u64>().max(1)
        };
        let worst = seconds.chunks(1).map(|second| percent(second, |it| it.stolen)).max();
        Self {
            machine,
            role,
            computing: percent(seconds, |it| it.computing),
            stolen: percent(seconds, |it| it.stolen),
            stolen_in_worst_second: worst.unwrap_or_default(),
        }
    }
}

#[test]
fn stolen_time_is_a_share_of_all_the_cores_time() {
    let readings =
        ["cpu 5 0 5 9 1 0 0 7 0 0", "cpu 35 10 10 39 11 0 5 17 0 0\ncpu0 1", "cpu 65 10 10 59 11 0 5 67 0 0"];
    let [first, second, third] = readings.map(|stat| Ticks::parse(stat).unwrap());
    let time = MachineTime::of(3, "store", &[second.since(first), third.since(second)]);
    assert_eq!((time.computing, time.stolen, time.stolen_in_worst_second), (40, 30, 50));
}
