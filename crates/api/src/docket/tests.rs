use backtrail_model::ruling::{Filing, Ruling};

use super::*;
use crate::Stored;

const TRACE: TraceId = TraceId([1; 16]);

fn seal(position: u64) -> Revision {
    Revision {
        committed_unix_us: 0,
        complete: true,
        chunks: Vec::new(),
        seal: Stored { position, location: <_>::default() },
        is_unconfirmed: false,
        may_have_lost_next: false,
        earlier_loss_unix_us: None,
        sealer: 1,
        filing: Filing { cohort: Some(Cohort::of(300, &[])), heeded: 0 },
        carried: Vec::new(),
        rulings: Vec::new(),
        begins_sequel: false,
        lifetime: <_>::default(),
    }
}

/// With a decree at each position, which doubts a host of its own.
fn docket(positions: &[u64]) -> Docket {
    let docket = Docket::default();
    for &position in positions {
        let change = Change::Add { host: position.to_string().into(), cause: Doubt::Crashed, detail: "".into() };
        let rulings = vec![Ruling { sealer: 1, batches: 0..=1000, silent: None, except: Vec::new(), change }];
        let decree = Decree { serial: position, rulings, ..Decree::default() };
        docket.enter(&Entered { position, committed_unix_us: 0, after: 0, decree });
    }
    docket
}

/// The position of each revision.
fn numbered(docket: &Docket, seals: &[u64], known: u64) -> Vec<u64> {
    let mut revisions: Vec<Revision> = seals.iter().copied().map(seal).collect();
    docket.rule(TRACE, &mut revisions, known).unwrap();
    let ruled = |it: Revision| [it.seal.position].into_iter().chain(it.rulings.into_iter().map(|it| it.position));
    revisions.into_iter().flat_map(ruled).collect()
}

#[test]
fn a_read_that_races_the_log_gives_a_prefix_of_the_final_revisions() {
    let docket = docket(&[2, 4, 2]);
    assert_eq!(numbered(&docket, &[1, 3], 4), [1, 2, 3, 4]);
    // The read began when the log ended at 1, and missed the second seal or did not.
    assert_eq!(numbered(&docket, &[1], 0), [1]);
    assert_eq!(numbered(&docket, &[1, 3], 0), [1, 2, 3]);
}
