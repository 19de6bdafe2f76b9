//! The values that set some traces apart from usual requests of the same operations.

use backtrail_model::Text;
use backtrail_rules::is_status_key;
use foldhash::{HashMap, HashSet};
use serde::Serialize;

use super::values::{Place, Values};

/// A value's share must exceed its usual share by this much.
const LEAST_EXCESS: f64 = 0.1;
/// Its likelihood ratio must be at least this, which in a large sample is three standard errors.
const LEAST_RATIO: f64 = 90.0;
/// Among many values some differ by chance, so the ratio must also be this much for each value that occurs twice.
/// About one comparison in so many then shows an innocent value.
const RATIO_PER_VALUE: f64 = 40.0;

#[derive(Debug, Serialize)]
pub(super) struct Distinctive<'a> {
    key: &'a Text,
    value: &'a Text,
    share: f64,
    usual_share: f64,
    /// Set if it is always a value of this one service's resource.
    resource_of: Option<&'a Text>,
}

impl Distinctive<'_> {
    /// One instance has many values that stand out alike, such as its port and its pod's ID. Those that on-call acts on go first.
    fn score(&self) -> f64 {
        let preference = match self.key.as_str() {
            "service.version" => 0.03,
            "host.name" => 0.025,
            _ => 0.0,
        };
        self.share - self.usual_share + preference
    }
}

/// The traces that have one value.
#[derive(Default)]
pub(super) struct Having<'a> {
    pub traces: u64,
    pub resource_of: Option<&'a Text>,
}

impl<'a> Having<'a> {
    pub fn add(&mut self, resource_of: Option<&'a Text>) {
        self.resource_of = resource_of.filter(|_| self.traces == 0 || self.resource_of == resource_of);
        self.traces += 1;
    }
}

fn sizes(all: &[Values]) -> HashMap<&Place, f64> {
    let mut sizes = HashMap::default();
    all.iter().for_each(|values| *sizes.entry(&values.place).or_default() += 1.0);
    sizes
}

/// The logarithm of how much likelier two samples are if their true shares differ than if they are equal, as in a G-test. Each
/// sample is its size and its share.
fn log_likelihood_ratio([(size, share), (other_size, other_share)]: [(f64, f64); 2]) -> f64 {
    let entropy =
        |share: f64| -> f64 { [share, 1.0 - share].iter().filter(|&&it| it > 0.0).map(|it| -it * it.ln()).sum() };
    let pooled = entropy((size * share + other_size * other_share) / (size + other_size));
    size * (pooled - entropy(share)) + other_size * (pooled - entropy(other_share))
}

/// Returns the most telling values first, and the number of `flagged` traces that had usual ones to be compared with.
///
/// Each usual request is weighted so that both sides have the same mix of operations. Otherwise whatever marks the operation that
/// fails most would seem to mark its failures.
pub(super) fn distinctive<'a>(flagged: &'a [Values], usual: &'a [Values]) -> (Vec<Distinctive<'a>>, usize) {
    let (flagged_sizes, usual_sizes) = (sizes(flagged), sizes(usual));
    let compared = Vec::from_iter(flagged.iter().filter(|values| usual_sizes.contains_key(&values.place)));
    let (count, mut squared_weights) = (compared.len() as f64, 0.0);
    let mut shares = HashMap::<(&Text, &Text), (Having<'_>, f64)>::default();
    for values in &compared {
        // A status only says again that the request has failed.
        for (key, held) in values.by_key.iter().filter(|(key, _)| !is_status_key(key.as_bytes())) {
            held.texts.iter().for_each(|text| shares.entry((key, text)).or_default().0.add(held.resource_of.as_ref()));
        }
    }
    for values in usual {
        let weight = flagged_sizes.get(&values.place).map_or(0.0, |size| size / count / usual_sizes[&values.place]);
        squared_weights += weight * weight;
        for pair in values.by_key.iter().flat_map(|(key, held)| held.texts.iter().map(move |text| (key, text))) {
            shares.entry(pair).and_modify(|(_, usual_share)| *usual_share += weight);
        }
    }
    let repeated = shares.values().filter(|(having, usual_share)| having.traces > 1 || *usual_share > 0.0).count();
    let (least_evidence, mut found) = (LEAST_RATIO.max(RATIO_PER_VALUE * repeated as f64).ln(), Vec::new());
    for ((key, value), (Having { traces, resource_of }, usual_share)) in shares {
        let (share, usual_share) = (traces as f64 / count, usual_share.min(1.0));
        let evidence = || log_likelihood_ratio([(count, share), (1.0 / squared_weights, usual_share)]);
        if traces > 1 && share - usual_share >= LEAST_EXCESS && evidence() >= least_evidence {
            found.push(Distinctive { key, value, share, usual_share, resource_of });
        }
    }
    found.sort_by(|a, b| b.score().total_cmp(&a.score()).then((a.key, a.value).cmp(&(b.key, b.value))));
    (found, compared.len())
}

/// The places of these traces' causes, and their service if they have only one.
pub(super) fn places(flagged: &[Values]) -> (HashSet<Place>, Option<String>) {
    let known = flagged.iter().filter(|values| !values.by_key.is_empty());
    let places = HashSet::from_iter(known.map(|values| values.place.clone()));
    let services = Vec::from_iter(HashSet::from_iter(places.iter().map(|place| place.service.to_string())));
    (places, <[String; 1]>::try_from(services).ok().map(|[service]| service))
}

#[test]
fn a_value_that_a_few_failures_share_by_chance_does_not_stand_out() {
    let request = |host: u32, country: u32| {
        let held = |value: u32| super::values::Held { texts: vec![value.to_string().into()], resource_of: None };
        Values { by_key: [("host".into(), held(host)), ("country".into(), held(country))].into(), ..Values::default() }
    };
    // Of five requests to twenty countries, two go to the same one 42 times in 100.
    let flagged = Vec::from_iter((0..5).map(|number| request(0, number % 4)));
    let usual = Vec::from_iter((0..200).map(|number| request(number % 10, number % 20)));
    assert_eq!(Vec::from_iter(distinctive(&flagged, &usual).0.iter().map(|it| it.key.as_str())), ["host"]);
}

#[test]
fn among_many_keys_an_innocent_value_seldom_stands_out_and_a_guilty_one_does() {
    use rand::{Rng, SeedableRng};

    let random = &mut rand::rngs::StdRng::seed_from_u64(1);
    let mut request = |version: u32| {
        let held = |value: u32| super::values::Held { texts: vec![value.to_string().into()], resource_of: None };
        let innocent = (1..=20).map(|key: u32| (key.to_string().into(), held(random.random_range(0..2 * key))));
        Values { by_key: innocent.chain([("version".into(), held(version))]).collect(), ..Values::default() }
    };
    let mut misled = 0;
    for _ in 0..300 {
        let usual = Vec::from_iter((0..200).map(|number| request(number % 2)));
        let innocent = Vec::from_iter((0..5).map(|number| request(number % 2)));
        misled += usize::from(!distinctive(&innocent, &usual).0.is_empty());
        let guilty = Vec::from_iter((0..15).map(|_| request(1)));
        assert!(distinctive(&guilty, &usual).0.iter().any(|it| it.key == "version"));
    }
    assert!(misled <= 12, "{misled} of 300 showed an innocent value");
}
