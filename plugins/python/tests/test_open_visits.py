"""The visits that a spool lists as open."""

import os
import shutil

from backtrail_opentelemetry.open_visits import OpenVisits
from backtrail_opentelemetry.spool import Spool


def listed(folder):
    (table,) = (path.read_bytes()[768 << 10 : 1 << 20] for path in folder.glob("*.spool"))
    slots = (table[at : at + 32] for at in range(0, len(table), 32))
    return sorted(int.from_bytes(slot[:16], "big") for slot in slots if any(slot))


def test_a_visit_is_listed_from_the_next_tick_until_its_end_also_in_a_new_file(tmp_path):
    outlet = Spool(tmp_path)
    for visit in (1, 2, 3):
        outlet.begin_visit(visit, visit)
    outlet.end_visit(1)
    assert listed(tmp_path) == []
    outlet.maintain()
    outlet.end_visit(2)
    assert listed(tmp_path) == [3]
    outlet.begin_visit(4, 4)
    shutil.rmtree(tmp_path)
    outlet.maintain()
    assert listed(tmp_path) == [3, 4]
    outlet.end_visit(3)
    assert listed(tmp_path) == [4]


def test_a_spool_that_drops_lines_lists_at_once_as_many_visits_as_it_has_slots(tmp_path):
    outlet = Spool(tmp_path)
    outlet.count_loss()
    for visit in range(1, 8200):
        outlet.begin_visit(visit, visit)
    outlet.end_visit(1)
    outlet.end_visit(8199)
    outlet.begin_visit(9000, 9000)
    assert listed(tmp_path) == [*range(2, 8193), 9000]
    assert next(tmp_path.glob("*.spool")).stat().st_size == 1 << 20


def test_a_slot_is_cleared_though_its_write_found_the_descriptor_and_the_file_gone(tmp_path):
    outlet = Spool(tmp_path)
    outlet.count_loss()
    outlet.begin_visit(1, 1)
    next(tmp_path.glob("*.spool")).unlink()
    os.close(outlet._file.descriptor.number)
    outlet.begin_visit(2, 2)
    outlet.end_visit(2)
    outlet.maintain()
    assert listed(tmp_path) == [1]


def test_an_end_that_interrupts_the_listing_of_its_visit_wins():
    table = {}

    def write(slot, offset):
        visits.remove(1)
        table[offset] = slot

    visits = OpenVisits(write)
    visits.add(1, 1)
    visits.write_unlisted()
    assert table == {0: bytes(32)}
