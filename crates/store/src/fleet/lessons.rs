//! What the coordinators have learned of routes.

use std::collections::BTreeMap;

use backtrail_wire::routes::{Lesson, LessonPage};
use serde::{Deserialize, Serialize, Serializer};

/// About 4 MB of a snapshot. Past this, the lesson that was saved longest ago goes.
const MOST_KEPT: usize = 131_072;
/// A route that has calls is saved every hour.
const FORGET_US: u64 = 7 * 86_400_000_000;
/// A coordinator that starts has read them all in 3 s, before any route has stopped being new.
const PAGE_LEN: usize = 10_000;

#[derive(Clone, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(from = "BTreeMap<u64, Lesson>")]
pub struct Lessons {
    /// A version is its commit's date, or just after the last, so versions still grow after a restore.
    by_version: BTreeMap<u64, Lesson>,
    versions: BTreeMap<Lesson, u64>,
}

impl From<BTreeMap<u64, Lesson>> for Lessons {
    fn from(by_version: BTreeMap<u64, Lesson>) -> Self {
        Self { versions: by_version.iter().map(|(&version, lesson)| (lesson.clone(), version)).collect(), by_version }
    }
}

impl Serialize for Lessons {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.by_version.serialize(serializer)
    }
}

impl Lessons {
    pub fn save(&mut self, lessons: &[Lesson], unix_us: u64) {
        for lesson in lessons {
            let version = self.by_version.last_key_value().map_or(1, |(last, _)| last + 1).max(unix_us);
            self.versions.insert(lesson.clone(), version).and_then(|former| self.by_version.remove(&former));
            self.by_version.insert(version, lesson.clone());
        }
        while let Some(oldest) = self.by_version.first_entry()
            && (self.versions.len() > MOST_KEPT || *oldest.key() < unix_us.saturating_sub(FORGET_US))
        {
            self.versions.remove(&oldest.remove());
        }
    }

    pub fn page_after(&self, version: u64) -> LessonPage {
        let page = self.by_version.range(version.saturating_add(1)..).take(PAGE_LEN);
        let (versions, lessons): (Vec<u64>, _) = page.map(|(&version, lesson)| (version, lesson.clone())).unzip();
        LessonPage { lessons, read_version: versions.last().copied().unwrap_or(version) }
    }
}

#[test]
fn lessons_are_kept_once_bounded_in_number_and_age_and_read_in_pages() {
    let lesson = |route| Lesson::Known { route, unheard: Vec::new() };
    let (mut lessons, most) = (Lessons::default(), MOST_KEPT as u64);
    lessons.save(&Vec::from_iter((0..most).chain([0, most]).map(lesson)), 1);
    let mut lessons: Lessons = postcard::from_bytes(&crate::encode(&lessons)).unwrap();
    let pages = std::iter::successors(Some(lessons.page_after(0)), |page| Some(lessons.page_after(page.read_version)));
    let read = pages.take_while(|page| !page.lessons.is_empty()).flat_map(|page| page.lessons);
    assert!(read.eq((2..most).chain([0, most]).map(lesson)));
    lessons.save(&[lesson(7)], 2 * FORGET_US);
    assert_eq!(lessons.page_after(0).lessons, [lesson(7)]);
}
