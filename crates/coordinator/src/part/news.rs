//! Pieces and hits, on their way to their traces.

use super::{Sender, Turn};
use crate::fleet::Hit;
use crate::intake::Arrival;
use crate::stats::Reopening;
use crate::trace::Delivered;

impl Turn<'_> {
    pub(super) fn handle_piece(&mut self, sender: Sender, piece: Arrival, delivered: &mut Delivered) {
        let (ticket, Sender { host, generation, epoch_tag }) = (piece.label.ticket, sender);
        if let Some((trace, _)) = self.table.finished_mut(ticket) {
            if trace.take_empty_piece((host, generation), &piece.label) {
                return;
            }
            self.table.reopen(ticket, Reopening::Piece);
        }
        // A link that has been replaced loses its last messages, as any link may. But its answer to a roll call may have
        // been counted, and that vouched for this piece.
        if sender.is_replaced(&self.shared.fleet) {
            return self.handle_hit(Hit { host, epoch_tag, ticket, is_stored: false, is_unpinned: false });
        }
        if self.table.live(ticket).is_some_and(|found| found.add_piece(host, piece, delivered, &mut self.shared)) {
            self.table.touch_live(ticket);
        }
    }

    pub(super) fn handle_hit(&mut self, Hit { host, epoch_tag, ticket, is_stored, is_unpinned }: Hit) {
        self.table.reopen(ticket, Reopening::Hit);
        let Some(collection) = self.table.touch_live(ticket) else { return };
        // A host's word that its piece is stored counts only if the store's revision has that host.
        if !(is_stored && collection.has_stored_piece_of(self.shared.fleet[host].id)) {
            collection.hit(host, epoch_tag, is_unpinned, &mut self.shared);
        }
    }
}
