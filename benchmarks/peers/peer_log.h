/* The peers' durable log of replies, which stay compressed. Group commit: a thread writes and syncs the file
   RESULT_LOG, then appends "UNIX_TIME" and the saved count of each site to RESULT_LOG.commits. */
#ifndef PEER_LOG_H
#define PEER_LOG_H

#include <stdbool.h>

void open_peer_log(void);
/* Returns true once every unit has been appended. */
bool append_reply(const void* reply);
void close_peer_log(void);

#endif
