//! Parts give back what they were given, or an error.

use std::sync::Arc;

use backtrail_archive::object_store::memory::InMemory;
use backtrail_archive::object_store::{ObjectStore, ObjectStoreExt};
use backtrail_archive::{Bucket, Card, Error, Folder, Listing, Manifest, PartWriter, Prefix, Sealed, Shelf, encode};
use backtrail_model::version::Version;
use backtrail_model::{Category, Seal, TraceId};
use backtrail_pack::{Content, Effort, Evidence, Item, Outline, Packer, term};

#[path = "../../pack/benches/corpus/mod.rs"]
#[allow(dead_code)]
mod corpus;
#[path = "../../pack/benches/workload/mod.rs"]
#[allow(dead_code)]
mod workload;

fn content(seal: &Seal) -> Content {
    let Seal { gaps, triggers, trigger_count, headline, as_of_unix_us, watched_until_unix_us, skeleton, .. } =
        seal.clone();
    let evidence = Evidence {
        gaps,
        triggers,
        trigger_count,
        headline,
        as_of_unix_us,
        watched_until_unix_us,
        skeleton,
        unruled_gaps: None,
    };
    Content { evidence: Some(evidence), spans: seal.spans.to_otlp() }
}

fn hashes(seal: &Seal) -> Vec<u64> {
    let mut hashes = Vec::new();
    seal.spans.to_otlp().iter().for_each(|group| term::of_group(group, &mut |term| hashes.push(term.hash())));
    hashes
}

/// A node with an empty cache and folder.
fn node(objects: &Arc<dyn ObjectStore>) -> (Folder, tempfile::TempDir) {
    let dir = tempfile::tempdir().unwrap();
    (Folder { bucket: Bucket::new(objects.clone()), path: dir.path().into() }, dir)
}

async fn upload(folder: &Folder, seals: &[Seal]) -> Listing {
    let mut writer = PartWriter::new(Version::NEWEST, Some(Category::Error));
    for (seal, position) in seals.iter().zip(1..) {
        let sealed = Sealed {
            committed_unix_us: 1_800_000_000_000_000 + position,
            sealer: seal.attempt.sealer,
            filing: seal.filing,
            outline: Outline::of(&seal.headline, &seal.triggers, &seal.gaps),
            chunks: Vec::new(),
            seal: writer.add_entry(seal.trace, content(seal)).unwrap().at(position),
        };
        writer.add_card(Card { trace: seal.trace, seals: vec![sealed], refusals: Vec::new() }, position, []);
    }
    writer.finish().unwrap().upload(folder, Prefix::at(1, 0), 1).await.unwrap()
}

async fn open(folder: &Folder, part: Listing) -> Result<Shelf, Error> {
    let manifest = encode(Version::NEWEST, &Manifest { parts: vec![part], ..Manifest::default() });
    let shelf = Shelf::default().succeeded_by(folder.put(Prefix::at(1, 0), manifest.into()).await?, folder).await?;
    shelf.unread.clone().map_or(Ok(shelf), |(_, why)| Err(why))
}

async fn read(shelf: &Shelf, trace: TraceId) -> Result<Option<Content>, Error> {
    let Some((part, card)) = shelf.cards(trace, false).await?.pop() else { return Ok(None) };
    let block = shelf.part(part).unwrap().block(card.seals[0].seal.block).await?;
    Ok(Some(Content::read(&block, card.seals[0].seal.slot).unwrap()))
}

async fn holders(shelf: &Shelf, hashes: &[u64]) -> Result<Vec<TraceId>, Error> {
    let conditions = Vec::from_iter(hashes.iter().map(|&hash| vec![hash]));
    let found = shelf.parts[0].scan(&conditions, conditions.len()).await?;
    let mut traces = Vec::from_iter(found.into_iter().map(|(card, _)| card.trace));
    traces.sort();
    Ok(traces)
}

#[tokio::test]
async fn a_part_of_the_labs_storm_gives_back_each_trace_and_finds_it_by_its_terms() {
    let (seals, objects) = (corpus::storm(200, 1, 1500), Arc::new(InMemory::new()) as _);
    let (folder, _dir) = node(&objects);
    let part = upload(&folder, &seals).await;
    let mut packer = Packer::default();
    packer.version = Version::NEWEST;
    let in_log = packer.pack(&Vec::from_iter(seals.iter().map(Item::Seal)), Effort::Small).len() as u64;
    let [in_log, data, guide] = [in_log, part.data.len, part.guide.len].map(|bytes| bytes / seals.len() as u64);
    println!("bytes a trace: {in_log} as a pack, {data} as a part, and {guide} in its guide");
    assert!(data + guide < in_log);

    let shelf = open(&folder, Listing { omitted: vec![seals[0].trace], ..part }).await.unwrap();
    let (seals, all_hashes) = (&seals[1..], Vec::from_iter(seals[1..].iter().map(hashes)));
    assert_eq!(holders(&shelf, &[]).await.unwrap().len(), seals.len());
    for (seal, own) in seals.iter().zip(&all_hashes).step_by(10) {
        assert!(read(&shelf, seal.trace).await.unwrap() == Some(content(seal)));
        for wanted in [&own[..1], &own[own.len() - 2..]] {
            let has_all = |(_, its): &(&Seal, &Vec<u64>)| wanted.iter().all(|hash| its.contains(hash));
            let mut expected = Vec::from_iter(seals.iter().zip(&all_hashes).filter(has_all).map(|(it, _)| it.trace));
            expected.sort();
            assert_eq!(holders(&shelf, wanted).await.unwrap(), expected);
        }
    }
    assert_eq!(read(&shelf, 1.into()).await, Ok(None));
}

#[tokio::test]
async fn any_flipped_bit_or_cut_gives_an_error() {
    let (seals, objects) = (corpus::storm(200, 2, 2), Arc::new(InMemory::new()) as Arc<dyn ObjectStore>);
    let part = upload(&node(&objects).0, &seals).await;
    let answers = async || {
        let (folder, _dir) = node(&objects);
        let shelf = open(&folder, part.clone()).await?;
        Ok::<_, Error>((read(&shelf, seals[0].trace).await?, holders(&shelf, &hashes(&seals[1])[..1]).await?))
    };
    assert!(answers().await.is_ok());
    let ((folder, _dir), deleted) = (node(&objects), [seals[0].trace].into_iter().collect());
    let shelves = [open(&folder, part.clone()).await.unwrap(), Shelf::default()];
    for path in [part.data.path(), part.guide.path()] {
        let whole = objects.get(&path).await.unwrap().bytes().await.unwrap();
        // Only an erasure reads the copy of the guide that ends the data, whether a shelf names the part or none does.
        let read = whole.len() - if path == part.data.path() { part.guide.len as usize + 20 } else { 0 };
        for place in (0..read).step_by(read / 150 + 1).chain(read..whole.len()) {
            let mut flipped = whole.to_vec();
            flipped[place] ^= 1 << (place % 8);
            for broken in [flipped, whole[..place].to_vec()] {
                objects.put(&path, broken.into()).await.unwrap();
                if place < read {
                    assert!(answers().await.is_err(), "these questions read every byte, and {place} is wrong");
                    continue;
                }
                for shelf in &shelves {
                    let erased = folder.bucket.erase(&[1], shelf, &deleted, Version::NEWEST).await;
                    assert!(erased.is_err(), "the trace counts as erased, though {place} is wrong");
                }
            }
        }
        objects.put(&path, whole.into()).await.unwrap();
    }
}

#[tokio::test]
async fn erasing_empties_only_the_deleted_traces_under_every_manifest_that_names_the_part() {
    let (seals, objects) = (corpus::storm(200, 3, 60), Arc::new(InMemory::new()) as Arc<dyn ObjectStore>);
    let (folder, _dir) = node(&objects);
    // The second part is what a failed move leaves, and the eraser's shelf does not name it.
    let parts = [upload(&folder, &seals).await, upload(&folder, &seals[..3]).await];
    let (shelf, mut deleted) = (open(&folder, parts[0].clone()).await.unwrap(), Vec::new());
    let stored = async || objects.get(&parts[0].data.path()).await.unwrap().bytes().await.unwrap();
    for place in [1, 2, 59] {
        deleted.push(seals[place].trace);
        let wanted = deleted.iter().copied().collect();
        folder.bucket.erase(&[1], &shelf, &wanted, Version::NEWEST).await.unwrap();
        let once = stored().await;
        folder.bucket.erase(&[1], &shelf, &wanted, Version::NEWEST).await.unwrap();
        assert!(once == stored().await);
        for (part, seals) in parts.iter().zip([&seals[..], &seals[..3]]) {
            let (folder, _dir) = node(&objects);
            let shelf = open(&folder, part.clone()).await.unwrap();
            for seal in seals {
                let empty = Content { evidence: None, spans: Vec::new() };
                let expected = if deleted.contains(&seal.trace) { empty } else { content(seal) };
                assert!(read(&shelf, seal.trace).await.unwrap() == Some(expected));
            }
        }
    }
}

#[tokio::test]
async fn a_shelf_finds_each_trace_as_its_parts_come_and_go() {
    let (folder, _dir) = node(&(Arc::new(InMemory::new()) as _));
    let (seals, mut parts, mut shelf) = (corpus::storm(200, 4, 150), Vec::new(), Shelf::default());
    for (seal, number) in seals.chunks(1).zip(1..) {
        parts.push(Listing { number, ..upload(&folder, seal).await });
    }
    // The last has parts whose numbers were those of others, as after a rollback.
    let renumbered = Vec::from_iter(parts[100..].iter().zip(1..).map(|(it, number)| Listing { number, ..it.clone() }));
    for (held, listed) in
        [(0..10, &parts[..10]), (0..140, &parts[..140]), (30..150, &parts[30..]), (100..150, &renumbered)]
    {
        let manifest = encode(Version::NEWEST, &Manifest { parts: listed.into(), ..Manifest::default() });
        let name = folder.put(Prefix::at(1, 0), manifest.into()).await.unwrap();
        shelf = shelf.succeeded_by(name, &folder).await.unwrap();
        for (place, seal) in seals.iter().enumerate() {
            assert_eq!(shelf.cards(seal.trace, false).await.unwrap().len(), usize::from(held.contains(&place)));
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_large_object_gets_through_a_narrow_link_after_a_few_tries() {
    use backtrail_archive::object_store::throttle::{ThrottleConfig, ThrottledStore};

    // That is half a megabyte a second.
    let narrow = ThrottleConfig { wait_get_per_byte: std::time::Duration::from_micros(2), ..<_>::default() };
    let (bucket, mut tries) = (Bucket::new(Arc::new(ThrottledStore::new(InMemory::new(), narrow))), 1);
    while bucket.put(Prefix::at(1, 0), vec![7; 8 << 20].into()).await.is_err() {
        tries += 1;
        assert!(tries <= 4);
    }
    assert!(tries > 1);
}
