#pragma once

#include "transport/transport.h"

namespace metacomm {

class TcpStream final : public Stream {
 public:
  TcpStream(EventLoop& loop, FileDescriptor socket) : loop_(loop), socket_(std::move(socket)) {}
  ~TcpStream() override { loop_.Unwatch(socket_.get()); }

  void Start(StreamHandler& handler) override;
  size_t Write(std::span<const ByteView> pieces) override;

 private:
  void HandleEvents(uint32_t events);

  EventLoop& loop_;
  const FileDescriptor socket_;
  StreamHandler* handler_ = nullptr;
  bool is_write_blocked_ = false;
};

}  // namespace metacomm
