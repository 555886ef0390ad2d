//! Which members may start on their own disks while there is no quorum. Each works it out from the same reports.

use serde::{Deserialize, Serialize};

use super::raft_log::LogEnd;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Standing {
    Waiting(Option<LogEnd>),
    /// Has seen every member without a log, and waits until the others have seen that too.
    Founding,
    Running,
    Away,
}

/// What member `me` should be next, given how all stand while there is no quorum.
pub fn next_standing(me: usize, all: &[Standing]) -> Standing {
    use Standing::{Away, Founding, Running, Waiting};
    let count = |wanted: &[Standing]| all.iter().filter(|standing| wanted.contains(standing)).count();
    let log = |member: usize| if let Waiting(log) = all[member] { log } else { None };
    let is_longest = (0..all.len()).max_by_key(|&member| log(member)) == Some(me);
    match all[me] {
        Waiting(None) if count(&[Waiting(None), Founding]) == all.len() => Founding,
        Founding if count(&[Founding, Running]) == all.len() => Running,
        Waiting(Some(_)) if is_longest && count(&[Away]) == 0 && count(&[Running]) <= all.len() / 2 => {
            Running
        }
        unchanged => unchanged,
    }
}

#[cfg(test)]
mod tests {
    use super::Standing::{Away, Founding, Running, Waiting};
    use super::*;

    fn with_log(term: u64, index: u64) -> Standing {
        Waiting(Some(LogEnd { term, index }))
    }

    fn step(all: [Standing; 3]) -> [Standing; 3] {
        [0, 1, 2].map(|me| next_standing(me, &all))
    }

    #[test]
    fn after_an_outage_the_longest_logs_start_and_the_shortest_never_does() {
        let [long, short, middle] = [with_log(3, 20), with_log(2, 90), with_log(3, 10)];
        assert_eq!(step([long, short, middle]), [Running, short, middle]);
        assert_eq!(step([Running, short, middle]), [Running, short, Running]);
        assert_eq!(step([Running, short, Running]), [Running, short, Running]);
    }

    #[test]
    fn no_disk_is_trusted_while_a_member_is_out_of_sight() {
        for all in [[Running, with_log(9, 9), Away], [Waiting(None), Waiting(None), Away]] {
            assert_eq!(step(all), all);
        }
    }

    #[test]
    fn only_members_that_are_all_empty_found_a_catalog() {
        assert_eq!(step([Waiting(None); 3]), [Founding; 3]);
        assert_eq!(step([Founding, Waiting(None), Founding]), [Founding; 3]);
        assert_eq!(step([Running, Founding, Founding]), [Running; 3]);
        assert_eq!(step([Running, Waiting(None), Waiting(None)]), [Running, Waiting(None), Waiting(None)]);
    }
}
