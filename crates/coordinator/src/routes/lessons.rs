//! Routes on their way to the store and back, so that a coordinator begins with what the others have learned.

use std::sync::Mutex;
use std::sync::atomic::Ordering::Relaxed;

use backtrail_wire::routes::Lesson;

use super::Routes;
use super::route::LATELY;
use crate::time::{Instant, Micros, millis};

/// The store forgets a lesson that nobody has repeated for a week.
const REPEAT_EVERY: Micros = millis(3_600_000);
/// Well within [`LATELY`], for which that lesson holds.
const REPEAT_DIRECT_COPY_EVERY: Micros = millis(60_000);
/// For one sync. A flood of names that are dialled once then costs the store little.
const MOST_UNSAVED: usize = 500;

#[derive(Debug, Default)]
pub(super) struct Unsaved(Mutex<Vec<Lesson>>);

impl Unsaved {
    /// Returns when the lessons are due again, which is at once if there was no room.
    pub fn add(&self, lessons: impl IntoIterator<Item = Lesson>, now: Instant) -> Instant {
        let mut unsaved = self.0.lock().expect("no holder panics");
        if unsaved.len() >= MOST_UNSAVED {
            return now;
        }
        unsaved.extend(lessons);
        now + REPEAT_EVERY
    }
}

impl Routes {
    pub(crate) fn take_unsaved(&self) -> Vec<Lesson> {
        std::mem::take(&mut self.unsaved.0.lock().expect("no holder panics"))
    }

    pub(super) fn learn_of_direct_copy(&self, now: Instant) {
        let (until, period) = ((now + LATELY).0, REPEAT_DIRECT_COPY_EVERY.0);
        if self.direct_calls_copied_until.fetch_max(until, Relaxed) / period < until / period {
            self.unsaved.0.lock().expect("no holder panics").push(Lesson::DirectCallCopied);
        }
    }

    pub(crate) fn load(&self, lessons: Vec<Lesson>, now: Instant) {
        for lesson in lessons {
            match lesson {
                Lesson::Led { route, receivers } => {
                    // A route's key does not give its caller back.
                    for (service, _) in &receivers {
                        self.learn_of_unknown_caller(service);
                    }
                    self.routes.update(route, true, |it| it.add(&receivers.into()));
                }
                Lesson::Known { route, unheard } => {
                    _ = self.routes.update(route, true, |it| it.set_known(&unheard, now))
                }
                Lesson::Copied { key, receivers } => {
                    _ = self.copies.update(key, true, |it| it.add(&receivers.into(), now))
                }
                Lesson::DirectCallCopied => _ = self.direct_calls_copied_until.fetch_max((now + LATELY).0, Relaxed),
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::super::Sighting;
    use super::super::route::{Census, Route};
    use super::*;

    fn call(route: &mut Route, service: &str, routes: &Routes, now: Instant) {
        let (facts, digest, export_delay) = (&Default::default(), &Default::default(), millis(0));
        let trace = Sighting {
            facts,
            digest,
            spans: None,
            open: &[],
            gaps: &[],
            export_delay,
            earlier: None,
            lacks_facts: false,
        };
        route.learn(1, &Census::of([service].into_iter()), &trace, &routes.unsaved, now);
    }

    /// Whether a coordinator that has only the unsaved lessons knows that the route has led to the service.
    fn teaches(routes: &Routes, service: &str) -> bool {
        let successor = Routes::default();
        successor.load(routes.take_unsaved(), Instant(0));
        successor.routes.update(1, false, |route| route.receivers.has(service)) == Some(true)
    }

    #[test]
    fn a_service_is_saved_again_for_as_long_as_any_of_a_routes_calls_reach_it() {
        let (routes, mut route, mut now) = (Routes::default(), Route::default(), Instant(0));
        call(&mut route, "rare", &routes, now);
        call(&mut route, "usual", &routes, now);
        assert!(teaches(&routes, "rare"));
        for between in ["rare", "usual"] {
            call(&mut route, between, &routes, now);
            now += REPEAT_EVERY;
            call(&mut route, "usual", &routes, now);
            assert_eq!(teaches(&routes, "rare"), between == "rare");
        }
    }

    #[test]
    fn a_forgotten_route_is_not_taken_for_known_from_a_part_of_its_lessons() {
        let (routes, now) = (Routes::default(), Instant(0));
        let led = |service: &str| Lesson::Led { route: 1, receivers: vec![(service.into(), 1)] };
        let known = |route| Lesson::Known { route, unheard: Vec::new() };
        let copied = Lesson::Copied { key: 1, receivers: vec![("mirror".into(), 1)] };
        routes.load(vec![led("rare"), led("usual"), known(1), copied], now);
        let flood = (2..100_000).flat_map(|key| [known(key), Lesson::Copied { key, receivers: Vec::new() }]);
        routes.load(flood.chain([led("usual"), known(1), known(2)]).collect(), now);
        let may_lead_anywhere = |key| routes.routes.update(key, false, |route| route.may_lead_anywhere(now));
        assert_eq!([1, 2].map(may_lead_anywhere), [Some(true), Some(false)]);
        assert_eq!(routes.copies.update(1, false, |copies| copies.beyond(&Census::default()).count()), Some(1));
    }

    #[test]
    fn a_lesson_that_found_no_room_is_saved_with_the_routes_next_call() {
        let (routes, mut route, now) = (Routes::default(), Route::default(), Instant(0));
        routes.unsaved.add(vec![Lesson::Known { route: 2, unheard: Vec::new() }; MOST_UNSAVED], now);
        call(&mut route, "rare", &routes, now);
        assert!(!teaches(&routes, "rare"));
        call(&mut route, "usual", &routes, now);
        assert!(teaches(&routes, "rare"));
    }
}
