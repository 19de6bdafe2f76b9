//! Routes on their way to the store and back, so that a coordinator begins with what the others have learned.

use std::sync::Mutex;

use backtrail_wire::routes::Lesson;

use super::Routes;
use crate::time::{Instant, Micros, millis};

/// The store forgets a lesson that nobody has repeated for a week.
const REPEAT_EVERY: Micros = millis(3_600_000);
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

    pub(crate) fn load(&self, lessons: Vec<Lesson>, now: Instant) {
        for lesson in lessons {
            match lesson {
                Lesson::Led { route, receivers } => self.routes.update(route, true, |it| _ = it.add(&receivers.into())),
                Lesson::Known { route, unheard } => self.routes.update(route, true, |it| it.set_known(&unheard, now)),
                Lesson::Copied { key, receivers } => {
                    self.copies.update(key, true, |it| _ = it.add(&receivers.into(), now))
                }
            };
        }
    }
}
