use super::*;

const LATER_NS: i64 = 100 * START_NS;

/// What is stored, as a next owner would read it.
#[derive(Default)]
struct Disk {
    dormant: Option<Saved>,
    written_bytes: usize,
}

impl Disk {
    fn checkpoint(&mut self, books: &mut Books) -> Books {
        books.hosts.values_mut().for_each(|book| book.forget_sealed(LATER_NS));
        let (dormant, checkpoint) =
            (books.encode_dormant(LATER_NS).map(|it| it.finish(Vec::new())), books.encode().finish(Vec::new()));
        self.written_bytes += dormant.iter().chain([&checkpoint]).map(|(bytes, _)| bytes.len()).sum::<usize>();
        self.dormant =
            dormant.or(self.dormant.take().filter(|_| books.dormant.current.len() + books.dormant.outdated.len() > 0));
        let mut loaded = Books::of_all();
        self.dormant.iter().chain([&checkpoint]).for_each(|saved| loaded.read(saved));
        loaded
    }
}

fn live_and_leave(books: &mut Books, host: &str, numbers: Range<u64>) {
    books.ship(arrival(host, 1, numbers.clone()));
    books.book(host).sealed.insert_all(10 * numbers.start..10 * numbers.end);
    books.book(host).unlinked.clear();
}

fn ledgers(books: &Books) -> BTreeMap<Name, Ledger> {
    books.hosts.iter().map(|(&host, book)| (host, book.ledger())).collect()
}

#[test]
fn the_books_of_hosts_that_have_left_are_not_written_with_each_checkpoint() {
    let (mut books, mut disk) = (Books::of_all(), Disk::default());
    (0..200).for_each(|host| live_and_leave(&mut books, &format!("h{host}"), 0..4));
    let whole_bytes = books.encode().finish(Vec::new()).0.len();
    for _ in 0..50 {
        assert_eq!(ledgers(&disk.checkpoint(&mut books)), ledgers(&books));
    }
    assert!(disk.written_bytes < 3 * whole_bytes, "{} bytes, of books of {whole_bytes}", disk.written_bytes);
}

#[test]
fn a_dormant_book_that_has_changed_or_gone_does_not_come_back() {
    let (mut books, mut disk) = (Books::of_all(), Disk::default());
    (0..20).for_each(|host| live_and_leave(&mut books, &format!("h{host}"), 0..4));
    for turn in 0..60 {
        let host = format!("h{}", turn * 7 % 25);
        match turn % 4 {
            0 if !books.hosts.contains_key(&Name::new(&host)) => live_and_leave(&mut books, &host, 0..4),
            1 => books.ship(arrival(&host, 2 + turn, 0..1)),
            2 => books.forget(Name::new(&host), Moment { time_ns: LATER_NS, uptime_ns: 2 * FORGOTTEN_AFTER_NS }),
            _ => {}
        }
        assert_eq!(ledgers(&disk.checkpoint(&mut books)), ledgers(&books), "in turn {turn}");
        assert!(turn == 0 || disk.dormant.is_some());
    }
}
