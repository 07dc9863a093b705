// The frames that wait to be written to one socket. Payloads are moved in and never copied. Not thread-safe.
#pragma once

#include <sys/uio.h>

#include <deque>

#include "net/frame.h"

namespace ringcheck::net {

class Outbox {
 public:
  void push(Bytes payload) {
    bytes_ += kFrameHeaderBytes + payload.size();
    const FrameHeader header = frame_header(payload, position_++);
    frames_.push_back({header, std::move(payload)});
  }

  size_t bytes() const { return bytes_; }

  // Points `pieces` at the next bytes to write, and gives how many it filled.
  size_t gather(std::span<iovec> pieces) {
    size_t count = 0;
    size_t skip = written_;
    for (auto frame = frames_.begin(); frame != frames_.end() && count + 2 <= pieces.size(); ++frame) {
      for (const std::span<uint8_t> part : {std::span<uint8_t>(frame->header), std::span(frame->payload)}) {
        if (skip < part.size()) pieces[count++] = {part.data() + skip, part.size() - skip};
        skip -= std::min(skip, part.size());
      }
    }
    return count;
  }

  void consume(size_t bytes) {
    bytes_ -= bytes;
    written_ += bytes;
    while (!frames_.empty() && written_ >= kFrameHeaderBytes + frames_.front().payload.size()) {
      written_ -= kFrameHeaderBytes + frames_.front().payload.size();
      frames_.pop_front();
    }
  }

 private:
  struct Frame {
    FrameHeader header;
    Bytes payload;
  };
  std::deque<Frame> frames_;
  uint64_t position_ = 0;
  size_t written_ = 0;  // Of the first frame.
  size_t bytes_ = 0;
};

}  // namespace ringcheck::net
