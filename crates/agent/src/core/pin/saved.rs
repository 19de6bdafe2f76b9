//! What the journal keeps of a pin.

use backtrail_model::record::take;
use backtrail_model::{Class, Epoch, HostId, RuleTag, TraceId, Trigger, TriggerId};
use serde::{Deserialize, Serialize};

use super::{Bookmark, Pending, Pin};

/// What a pin may lack. It can outlast the pool's memory of an eviction.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Doubts {
    None,
    MayLackEnds,
    /// It may then lack Ends too.
    Evicted,
}

impl Doubts {
    const ALL: [Self; 3] = [Self::None, Self::MayLackEnds, Self::Evicted];

    pub fn of(pin: &Pin) -> Self {
        match (pin.records.evicted, pin.records.may_lack_ends) {
            (true, _) => Self::Evicted,
            (false, true) => Self::MayLackEnds,
            (false, false) => Self::None,
        }
    }
}

/// Any pin, as it is read back.
pub struct SavedPin {
    pub trace: TraceId,
    pub doubts: Doubts,
    pub asked: Option<Trigger>,
    pub pending: Vec<Pending>,
    pub bookmark: Option<Bookmark>,
}

impl SavedPin {
    pub fn new(trace: TraceId, doubts: Doubts) -> Self {
        Self { trace, doubts, asked: None, pending: Vec::new(), bookmark: None }
    }
}

/// A pin for another host's trigger, as most of a storm's are. Its fields are mostly random bits, which take less room and
/// time at fixed widths than as varints.
#[derive(Debug, PartialEq)]
pub struct AskedPin {
    pub trace: TraceId,
    pub doubts: Doubts,
    pub trigger: Trigger,
}

impl AskedPin {
    pub const LEN: usize = 55;

    #[inline]
    pub fn to_bytes(&self) -> [u8; Self::LEN] {
        let (Trigger { id, class, kind, unix_us, rule }, mut bytes) = (self.trigger, [0; Self::LEN]);
        bytes[..16].copy_from_slice(&self.trace.0);
        bytes[16..48]
            .copy_from_slice([id.host.0, id.epoch.0, id.sequence, unix_us].map(u64::to_le_bytes).as_flattened());
        bytes[48..52].copy_from_slice(&kind.to_le_bytes());
        bytes[52] = (class as u8) << 4 | self.doubts as u8;
        bytes[53..].copy_from_slice(&rule.0.to_le_bytes());
        bytes
    }

    pub fn parse(mut bytes: &[u8]) -> Option<Self> {
        let trace = TraceId(take(&mut bytes)?);
        let [host, epoch, sequence, unix_us] = [(); 4].map(|()| take(&mut bytes).map(u64::from_le_bytes));
        let (kind, [last]) = (u32::from_le_bytes(take(&mut bytes)?), take(&mut bytes)?);
        let id = TriggerId { host: HostId(host?), epoch: Epoch(epoch?), sequence: sequence? };
        // Releases up to 0.7.0 write no rule, and pass over it.
        let rule = RuleTag(take(&mut bytes).map_or(0, u16::from_le_bytes));
        let trigger = Trigger { id, class: *Class::ALL.get(usize::from(last >> 4))?, kind, unix_us: unix_us?, rule };
        Some(Self { trace, doubts: *Doubts::ALL.get(usize::from(last & 15))?, trigger })
    }
}

#[test]
fn an_asked_pin_comes_back_from_its_bytes() {
    for (class, doubts) in Class::ALL.into_iter().zip(Doubts::ALL.into_iter().rev()) {
        let id = TriggerId { host: HostId(2), epoch: Epoch(u64::MAX), sequence: 3 };
        let pin =
            AskedPin { trace: 1.into(), doubts, trigger: Trigger { id, class, kind: 4, unix_us: 5, rule: RuleTag(6) } };
        assert_eq!(AskedPin::parse(&pin.to_bytes()[..52]), None);
        assert_eq!(AskedPin::parse(&pin.to_bytes()[..53]).map(|it| it.trigger), Some(Trigger::new(id, class, 4, 5)));
        assert_eq!(AskedPin::parse(&pin.to_bytes()), Some(pin));
    }
}
