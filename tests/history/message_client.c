/* An MPI program that sends numbered arrays of Values between all pairs of ranks until the file `stop`
   exists, and records each send and receive. Only the last element of a message can be too wide for an ABI.
     message_client SEED */
#include "client_support.h"

enum { kWindowSize = 6, kMaxElementCount = 8000, kLastTag = 1 << 30, kFillByte = 0xa5 };

typedef struct {
  MPI_Request requests[kWindowSize];
  Values* buffers[kWindowSize];
  int next_number;
  int has_sent_last, has_received_last, is_dead;
} Peer;

static int rank;
static uint64_t random_state;
static MPI_Datatype values_type;

static const char* GetStatusName(int status) {
  if (status == MPI_SUCCESS) return "success";
  if (status == MPI_ERR_CONVERSION) return "refused";
  return status == MPIX_ERR_PROC_FAILED ? "peer_failed" : "other_error";
}

static void CheckStatus(Peer* peer, int peer_rank, int status) {
  if (status == MPI_SUCCESS || status == MPI_ERR_CONVERSION || peer->is_dead) return;
  peer->is_dead = 1;
  RecordEvent("peer_error", "\"rank\":%d,\"peer\":%d,\"status\":\"%s\"", rank, peer_rank,
              GetStatusName(status));
}

static void RecordMessage(const char* kind, int peer_rank, int tag, int status, const Values* values,
                          int count) {
  uint64_t digest = 1;
  for (int index = 0; index < count; ++index) {
    const ValuesText element = FormatValues(&values[index]);
    digest = ExtendDigest(digest, element.text, strlen(element.text));
  }
  RecordEvent(kind,
              "\"rank\":%d,\"peer\":%d,\"tag\":%d,\"status\":\"%s\",\"digest\":%" PRIu64 ",\"values\":%s",
              rank, peer_rank, tag, GetStatusName(status), digest, FormatValues(&values[count - 1]).text);
}

static void SendMessage(Peer* peer, int peer_rank, int is_last) {
  const int slot = peer->next_number % kWindowSize;
  int is_complete = 0;
  CheckStatus(peer, peer_rank, MPI_Test(&peer->requests[slot], &is_complete, MPI_STATUS_IGNORE));
  if (!is_complete || peer->is_dead) return;
  const int count =
      1 + (int)DrawBelow(&random_state, DrawBelow(&random_state, 100) == 0 ? kMaxElementCount : 8);
  const int is_wide = !is_last && DrawBelow(&random_state, 3) == 0;
  Values* values = peer->buffers[slot] = realloc(peer->buffers[slot], count * sizeof *values);
  for (int index = 0; index < count; ++index) {
    MakeValues(DrawBelow(&random_state, UINT64_MAX), is_wide && index == count - 1, &values[index]);
  }
  const int tag = peer->next_number++ + is_last * kLastTag;
  RecordMessage("send", peer_rank, tag, MPI_SUCCESS, values, count);
  /* The synchronous sends keep a sender from running ahead of its receiver. */
  int status = (slot == 0 ? MPI_Issend : MPI_Isend)(values, count, values_type, peer_rank, tag,
                                                    MPI_COMM_WORLD, &peer->requests[slot]);
  if (status != MPI_SUCCESS) peer->requests[slot] = MPI_REQUEST_NULL;
  RecordEvent("send_end", "\"rank\":%d,\"peer\":%d,\"tag\":%d,\"status\":\"%s\"", rank, peer_rank, tag,
              GetStatusName(status));
  CheckStatus(peer, peer_rank, status);
  peer->has_sent_last = is_last;
}

/* Returns whether a message was waiting. */
static int ReceiveMessage(Peer* peer, int peer_rank) {
  static Values values[kMaxElementCount];
  int has_message = 0, count = 0;
  MPI_Status envelope;
  CheckStatus(peer, peer_rank, MPI_Iprobe(peer_rank, MPI_ANY_TAG, MPI_COMM_WORLD, &has_message, &envelope));
  if (!has_message || peer->is_dead) return 0;
  MPI_Get_count(&envelope, values_type, &count);
  memset(values, kFillByte, count * sizeof *values);
  const int status =
      MPI_Recv(values, count, values_type, peer_rank, MPI_ANY_TAG, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  CheckStatus(peer, peer_rank, status);
  if (status == MPI_SUCCESS) RecordMessage("receive", peer_rank, envelope.MPI_TAG, status, values, count);
  if (status == MPI_ERR_CONVERSION) {
    size_t changed_count = 0;
    for (size_t index = 0; index < count * sizeof *values; ++index)
      changed_count += ((uint8_t*)values)[index] != kFillByte;
    RecordEvent("receive", "\"rank\":%d,\"peer\":%d,\"tag\":%d,\"status\":\"refused\",\"changed_count\":%zu",
                rank, peer_rank, envelope.MPI_TAG, changed_count);
  }
  peer->has_received_last = envelope.MPI_TAG >= kLastTag;
  return 1;
}

int main(int argument_count, char** arguments) {
  int rank_count;
  MPI_Init(&argument_count, &arguments);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &rank_count);
  random_state = MixBits(strtoull(arguments[1], NULL, 10)) + rank;
  values_type = CreateValuesType();
  Peer* peers = calloc(rank_count, sizeof *peers);
  for (int index = 0; index < rank_count * kWindowSize; ++index) {
    peers[index / kWindowSize].requests[index % kWindowSize] = MPI_REQUEST_NULL;
  }
  MPI_Barrier(MPI_COMM_WORLD);
  RecordEvent("rank_start", "\"rank\":%d", rank);
  for (int open_count = 1; open_count > 0; usleep(5000)) {
    const int is_stopping = access("stop", F_OK) == 0;
    open_count = 0;
    for (int peer_rank = 0; peer_rank < rank_count; ++peer_rank) {
      Peer* peer = &peers[peer_rank];
      if (!peer->is_dead && !peer->has_sent_last) SendMessage(peer, peer_rank, is_stopping);
      while (!peer->is_dead && !peer->has_received_last && ReceiveMessage(peer, peer_rank)) continue;
      open_count += !peer->is_dead && !(peer->has_sent_last && peer->has_received_last);
    }
  }
  for (int index = 0; index < rank_count * kWindowSize; ++index) {
    Peer* peer = &peers[index / kWindowSize];
    CheckStatus(peer, index / kWindowSize, MPI_Wait(&peer->requests[index % kWindowSize], MPI_STATUS_IGNORE));
  }
  MPI_Finalize();
  RecordEvent("rank_end", "\"rank\":%d", rank);
  return 0;
}
