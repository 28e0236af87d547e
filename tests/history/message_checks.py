"""The promises about MPI messages. Each check yields one message for each violation in a history."""

import collections

from history.value_model import can_hold


def get_killed_ranks(history):
    return {
        fault.rank for fault in history.select("fault") if (fault.action, fault.role) == ("kill", "worker")
    }


def index_sends(history, kind):
    return {(event.rank, event.peer, event.tag): event for event in history.select(kind)}


def check_order(history):
    """Each pair's received sequence is a prefix of its sent sequence, and all of it if both ranks survive."""
    returns = index_sends(history, "send_end")
    sent_tags, received_tags = collections.defaultdict(list), collections.defaultdict(list)
    for key in index_sends(history, "send"):
        if key not in returns or returns[key].status != "refused":
            sent_tags[key[:2]].append(key[2])
    for receive in history.select("receive"):
        received_tags[receive.peer, receive.rank].append(receive.tag)
    killed_ranks = get_killed_ranks(history)
    for pair in sent_tags.keys() | received_tags.keys():
        sent, received = sent_tags[pair], received_tags[pair]
        if received != (sent[: len(received)] if killed_ranks.intersection(pair) else sent):
            yield f"ranks {pair}: the {len(received)} received tags do not match the {len(sent)} sent tags"


def check_exact_values(history):
    sends = index_sends(history, "send")
    for receive in history.select("receive"):
        send = sends.get((receive.peer, receive.rank, receive.tag))
        if send is None or (
            receive.status == "success" and (send.digest, send.values) != (receive.digest, receive.values)
        ):
            yield f"{receive} differs from {send}"


def check_refusals(history):
    """A send or receive is refused if and only if its ABI cannot hold the value, and changes no buffer."""
    sends = index_sends(history, "send")
    for event in history.select("send_end", "receive"):
        pair = (event.peer, event.rank) if event.kind == "receive" else (event.rank, event.peer)
        send = sends.get((*pair, event.tag))
        if send is None or event.status == "peer_failed":
            continue
        if (event.status == "refused") == can_hold(event.site, send.values) or getattr(
            event, "changed_count", 0
        ):
            yield f"{event} is wrong for {send.values}"


def check_deaths(history):
    """Only a killed rank is reported as failed, and every other rank finishes."""
    killed_ranks = get_killed_ranks(history)
    for error in history.select("peer_error"):
        if error.status != "peer_failed" or error.peer not in killed_ranks:
            yield f"unexpected {error}"
    finished_ranks = {event.rank for event in history.select("rank_end")}
    if finished_ranks | killed_ranks != set(range(history.get_last("scenario").rank_count)):
        yield f"only the ranks {finished_ranks} finished"
    if history.get_last("exit").exit_status != (1 if killed_ranks else 0):
        yield f"unexpected {history.get_last('exit')}"


MESSAGE_CHECKS = [check_order, check_exact_values, check_refusals, check_deaths]
