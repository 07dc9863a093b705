#include "coordinator/store/blobs.h"

#include <fmt/format.h>

#include "coordinator/common/encoding.h"

namespace ringcheck::coordinator {
namespace {

constexpr size_t kChunkBytes = kMaxTransactionBytes / 2;

KeyRange chunks_of(const std::string& name) { return {"blob/" + name + "/", "blob/" + name + "0"}; }

std::string joined(const std::vector<KeyValue>& chunks) {
  std::string frame;
  for (const KeyValue& chunk : chunks) frame += chunk.value;
  return frame;
}

}  // namespace

// The name is of the compressed bytes, so two versions of zstd never write different chunks under one key.
std::string BlobBatch::add(std::string_view bytes) {
  std::string frame = compress(bytes);
  std::string name = content_hash(frame);
  frames_.emplace(name, std::move(frame));
  return name;
}

void Blobs::save(const BlobBatch& batch) const {
  Transaction transaction;
  size_t bytes = 0;
  const auto flush = [&] {
    if (!transaction.puts.empty())
      log_.persist([&](Duration timeout) { etcd_.commit(transaction, timeout); });
    transaction.puts.clear();
    bytes = 0;
  };
  for (const auto& [name, frame] : batch.frames()) {
    if (log_.read([&name = name](const JobIndex& index) { return index.has_blob(name); })) continue;
    for (size_t offset = 0; offset < frame.size(); offset += kChunkBytes) {
      std::string chunk = frame.substr(offset, kChunkBytes);
      if (bytes + chunk.size() > kMaxTransactionBytes || transaction.puts.size() == kMaxTransactionKeys)
        flush();
      bytes += chunk.size();
      transaction.puts.push_back(
          {fmt::format("{}{:04}", chunks_of(name).first, offset / kChunkBytes), std::move(chunk)});
    }
  }
  flush();
}

// The blob is damaged here, or this member was refilled under a running coordinator and is behind the index.
std::string Blobs::repair(const std::string& name, Duration timeout) const {
  for (const int peer : replicas_.peers()) {
    const auto chunks =
        replicas_.peer_values(peer, chunks_of(name), timeout).value_or(std::vector<KeyValue>());
    if (content_hash(joined(chunks)) != name) continue;
    for (const KeyValue& chunk : chunks) replicas_.save_again(chunk, timeout);
    return joined(chunks);
  }
  throw EtcdError("blob " + name + " is damaged or missing here, and no other coordinator gave a sound copy");
}

std::vector<std::string> Blobs::load(const std::vector<std::string>& names) const {
  std::vector<std::string> blobs;
  while (blobs.size() < names.size()) {
    std::vector<KeyRange> ranges;
    for (size_t i = blobs.size(); i < names.size() && ranges.size() < kMaxTransactionKeys; ++i) {
      ranges.push_back(chunks_of(names[i]));
    }
    log_.persist([&](Duration timeout) {
      const size_t first = blobs.size();
      std::vector<std::string> frames;
      for (const std::vector<KeyValue>& chunks : etcd_.read_local(ranges, timeout)) {
        const std::string& name = names.at(first + frames.size());
        frames.push_back(joined(chunks));
        if (content_hash(frames.back()) != name) frames.back() = repair(name, timeout);
      }
      for (const std::string& frame : frames) blobs.push_back(expand(frame));
    });
  }
  return blobs;
}

}  // namespace ringcheck::coordinator
