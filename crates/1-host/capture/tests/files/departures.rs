//! Clients that close before any answer.

use crate::recording::{CLIENT, Flag, OK, Recording, SERVER, get};

fn left_after_a_pause() -> Recording {
    let mut recording = Recording::connected();
    recording.ask(get("/a")).wait_ms(40).send(CLIENT, Flag::Fin, b"");
    recording
}

/// Batches are cut only where there are packets.
fn wait_busily(recording: &mut Recording, milliseconds: i64) -> &mut Recording {
    (0..milliseconds / 50).for_each(|_| _ = recording.wait_ms(49).answer(b""));
    recording
}

#[test]
fn a_client_that_takes_its_answer_after_its_fin_has_neither_failed_nor_succeeded() {
    for (wait_ms, flag) in [(0, Flag::Ack), (0, Flag::Fin), (800, Flag::Fin)] {
        for (reply, call) in [(Flag::Ack, "GET /a 0 endless"), (Flag::BareReset, "GET /a 0 failed")] {
            let mut recording = left_after_a_pause();
            wait_busily(&mut recording, wait_ms).send(SERVER, flag, OK.as_bytes()).send(CLIENT, reply, b"");
            assert_eq!(recording.read().calls(), [call]);
        }
    }
}

#[test]
fn one_that_takes_only_its_servers_fin_has_given_up() {
    assert_eq!(left_after_a_pause().send(SERVER, Flag::Fin, b"").ask(b"").read().calls(), ["GET /a 0 failed"]);
}

#[test]
fn a_silent_client_may_have_lost_a_call_only_if_its_server_does_not_follow_its_close() {
    for (silent_ms, follows_ms, count) in [(2000, 3000, 1), (2000, 300, 0), (100, 3000, 0)] {
        let mut recording = Recording::connected();
        recording.wait_ms(silent_ms).send(CLIENT, Flag::Fin, b"");
        let found = wait_busily(&mut recording, follows_ms).send(SERVER, Flag::Fin, b"").read();
        assert_eq!(
            (found.calls(), found.unseen("ungreeted_connections"), found.has_loss()),
            (vec![], count, count > 0)
        );
    }
}
