#include "coordinator/store/blobs.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <set>

#include "base/cluster_file.h"
#include "coordinator/common/encoding.h"
#include "coordinator/common/refusal.h"

namespace ringcheck::coordinator {
namespace {

constexpr size_t kChunkBytes = kMaxTransactionBytes / 2;
constexpr Duration kPeerTimeout = 3s;

std::string chunk_prefix(const std::string& name) { return std::string(kBlobPrefix) + name + "/"; }

std::string chunk_key(const std::string& name, size_t offset) {
  return fmt::format("{}{:04}", chunk_prefix(name), offset / kChunkBytes);
}

// Only the last chunk is short, or empty.
std::optional<std::string> join_chunks(std::string frame, const std::string& name, const auto& value_of) {
  for (size_t added = frame.size(); added == kChunkBytes || frame.empty();) {
    const std::optional<std::string> chunk = value_of(chunk_key(name, frame.size()));
    if (!chunk) return std::nullopt;
    if (chunk->empty()) break;
    frame += *chunk;
    added = chunk->size();
  }
  return frame;
}

// A database may hold several values for a chunk, in pages that are no longer in use.
std::optional<std::string> salvaged_frame(const KeptDatabases& kept, const std::string& name) {
  constexpr size_t kMostChoices = 256;
  const auto chunks = kept.salvage(chunk_prefix(name));
  for (size_t choice = 0; choice < kMostChoices; ++choice) {
    size_t rest = choice;
    std::optional<std::string> frame = join_chunks("", name, [&](const std::string& key) {
      const auto copies = chunks.find(key);
      if (copies == chunks.end()) return std::string();
      const size_t count = copies->second.size();
      return copies->second[std::exchange(rest, rest / count) % count];
    });
    if (rest > 0) break;
    if (frame && content_hash(*frame) == name) return frame;
  }
  return std::nullopt;
}

std::string blob_trouble(const std::string& name) { return "blob " + name + " is damaged"; }

}  // namespace

// The name is of the compressed bytes, so two versions of zstd never write different chunks under one key.
std::string BlobBatch::add(std::string_view bytes) {
  if (!last_name_.empty() && bytes == last_bytes_) return last_name_;
  std::string frame = compress(bytes);
  std::string name = content_hash(frame);
  frames_.emplace(name, std::move(frame));
  if (bytes.size() <= kChunkBytes) std::tie(last_bytes_, last_name_) = std::pair(bytes, name);
  return name;
}

void Blobs::write(const std::string& name, std::string_view frame, Transaction& batch) const {
  for (size_t offset = 0; offset < frame.size(); offset += kChunkBytes) {
    const std::string_view chunk = frame.substr(offset, kChunkBytes);
    size_t bytes = chunk.size();
    for (const KeyValue& put : batch.puts) bytes += put.value.size();
    if (bytes > kMaxTransactionBytes || batch.puts.size() == kMaxTransactionKeys) flush(batch);
    batch.puts.push_back({chunk_key(name, offset), std::string(chunk)});
  }
}

void Blobs::flush(Transaction& batch) const {
  if (batch.puts.empty()) return;
  log_.space_out(batch);
  log_.persist([&](Duration timeout) { etcd_.commit(batch, timeout); });
  batch.puts.clear();
}

void Blobs::save(const BlobBatch& batch) const {
  std::vector<std::string> known;
  Transaction transaction;
  for (const auto& [name, frame] : batch.frames()) {
    if (log_.read([&name = name](const JobIndex& index) { return index.has_blob(name); })) {
      known.push_back(name);
    } else {
      write(name, frame, transaction);
    }
  }
  read_own(known, [&](size_t place, const std::optional<std::string>& frame) {
    if (!frame) write(known[place], batch.frames().at(known[place]), transaction);
  });
  flush(transaction);
  for (const auto& blob : batch.frames()) log_.troubles().clear(blob_trouble(blob.first));
}

// Gives frames, and nothing for one that is damaged here. Most blobs have one chunk.
void Blobs::read_own(const std::vector<std::string>& names, const Visitor& visit) const {
  const auto values_of = [&](const std::vector<std::string>& keys) {
    std::vector<std::string> values;
    log_.persist([&](Duration timeout) { values = replicas_.own_values(keys, timeout); });
    return values;
  };
  for (size_t place = 0; place < names.size();) {
    std::vector<std::string> keys;
    for (size_t i = place; i < names.size() && keys.size() < PageSize::kMost; ++i)
      keys.push_back(chunk_key(names[i], 0));
    for (std::string& first : values_of(keys)) {
      const std::string& name = names[place];
      std::optional<std::string> frame =
          join_chunks(std::move(first), name, [&](const std::string& key) { return values_of({key}).at(0); });
      if (frame && content_hash(*frame) != name) frame.reset();
      if (frame) log_.troubles().clear(blob_trouble(name));
      visit(place++, std::move(frame));
    }
  }
}

// Sound or not. Nothing, if the member does not answer.
std::optional<std::string> Blobs::frame_on(int member, const std::string& name, bool is_final) const {
  return join_chunks("", name, [&](const std::string& key) {
    return replicas_.value_on(member, key, kPeerTimeout, is_final);
  });
}

// The blob is damaged here, or this member was refilled under a running coordinator and is behind the index.
std::optional<std::string> Blobs::repair(const std::string& name, const KeptDatabases* kept) const {
  std::optional<std::string> frame;
  for (const int peer : replicas_.peers()) {
    if (!frame) frame = frame_on(peer, name);
    if (frame && content_hash(*frame) != name) frame.reset();
  }
  if (!frame && kept != nullptr) frame = salvaged_frame(*kept, name);
  if (!frame) {
    log_.troubles().note(blob_trouble(name), "no coordinator in reach has a sound copy", 0s);
    return std::nullopt;
  }
  spdlog::warn("{} is damaged or missing on one member; it is saved again from another", chunk_prefix(name));
  Transaction transaction;
  write(name, *frame, transaction);
  flush(transaction);
  log_.troubles().clear(blob_trouble(name));
  return frame;
}

void Blobs::load_each(const std::vector<std::string>& names, const Visitor& visit) const {
  std::vector<std::string> runs;
  std::ranges::unique_copy(names, std::back_inserter(runs));
  std::set<std::string_view> unreadable;
  size_t next = 0;
  read_own(runs, [&](size_t run, std::optional<std::string> frame) {
    if (!frame && !unreadable.contains(runs[run])) frame = repair(runs[run]);
    if (!frame) unreadable.insert(runs[run]);
    std::optional<std::string> bytes = frame ? std::optional(expand(*frame)) : std::nullopt;
    while (next + 1 < names.size() && names[next + 1] == runs[run]) visit(next++, bytes);
    visit(next++, std::move(bytes));
  });
}

std::optional<std::string> Blobs::try_load(const std::string& name) const {
  std::optional<std::string> blob;
  load_each({name}, [&](size_t, std::optional<std::string> bytes) { blob = std::move(bytes); });
  return blob;
}

std::string Blobs::load_one(const std::string& name) const {
  if (std::optional<std::string> blob = try_load(name)) return std::move(*blob);
  if (is_lost(name)) throw Refusal(kInternal, blob_trouble(name) + " on all three coordinators");
  throw Refusal(kUnavailable,
                blob_trouble(name) + " here, and no other coordinator has given a sound copy yet");
}

void Blobs::check(const std::vector<std::string>& names, const KeptDatabases* kept) const {
  read_own(names, [&](size_t place, const std::optional<std::string>& frame) {
    if (!frame) repair(names[place], kept);
  });
}

bool Blobs::was_unreadable(const std::string& name) const {
  return log_.troubles().shown(blob_trouble(name)).has_value();
}

bool Blobs::is_lost(const std::string& name) const {
  for (int member = 0; member < kCoordinatorCount; ++member) {
    const std::optional<std::string> frame = frame_on(member, name, true);
    if (!frame || content_hash(*frame) == name) return false;
  }
  return true;
}

}  // namespace ringcheck::coordinator
