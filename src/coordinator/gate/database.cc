// The database is a bbolt file: B-trees of pages, in the machine's byte order. Each of the first two pages
// names a root, and the later one that passes its checksum counts. The root's tree holds the buckets. A
// bucket is the number of its own tree's root page, or 0 and then that page itself.
#include "coordinator/gate/database.h"

#include <endian.h>
#include <unistd.h>

#include <cstddef>
#include <fstream>
#include <stdexcept>
#include <string>
#include <utility>

#include "base/durable_file.h"
#include "coordinator/common/folder.h"
#include "coordinator/common/small_file.h"

namespace ringcheck::coordinator {
namespace {

struct BoltPage {
  uint64_t number;
  uint16_t kind;
  uint16_t items;
  uint32_t more_pages;
};
constexpr uint16_t kBoltBranchPage = 1;
constexpr uint16_t kBoltLeafPage = 2;
constexpr uint16_t kBoltHeadPage = 4;

// An item's key lies `distance` bytes after the item, and a leaf's value follows its key.
struct BoltBranch {
  uint32_t distance;
  uint32_t key_bytes;
  uint64_t child;
};
struct BoltLeaf {
  uint32_t flags;
  uint32_t distance;
  uint32_t key_bytes;
  uint32_t value_bytes;
};
struct BoltBucket {
  uint64_t root;
  uint64_t sequence;
};
struct BoltHead {
  uint64_t magic_and_version;
  uint32_t page_bytes;
  uint32_t flags;
  BoltBucket buckets;
  uint64_t free_list;
  uint64_t pages;
  uint64_t transaction;
  uint64_t checksum;  // FNV-1a of the fields above.
};
constexpr int kMaxBoltDepth = 16;  // A damaged tree may have a cycle.

uint64_t checksum_of(const BoltHead& head) {
  uint64_t hash = 0xcbf29ce484222325;
  for (const unsigned char byte : bytes_of(head).substr(0, offsetof(BoltHead, checksum)))
    hash = (hash ^ byte) * 0x100000001b3;
  return hash;
}

// All but the constructor throw std::out_of_range on damage.
class BoltFile {
 public:
  explicit BoltFile(const std::filesystem::path& path) : file_(path, std::ios::binary) {
    if (file_) return;
    const int error = errno;
    throw_if_exhausted(error);
    throw_if_forbidden(error, path);
  }

  // Where the value of this key begins, if it exists.
  std::optional<uint64_t> find(std::string_view bucket, std::string_view key) {
    const std::optional<uint64_t> page = root_of(bucket);
    return page ? find_below(*page, key) : std::nullopt;
  }

  // All of a bucket that fits one page.
  std::map<std::string, std::string> list(std::string_view bucket) {
    const std::optional<uint64_t> page = root_of(bucket);
    if (!page || read<BoltPage>(*page).kind != kBoltLeafPage) throw std::out_of_range("no small bucket");
    std::map<std::string, std::string> items;
    for (size_t i = read<BoltPage>(*page).items; i-- > 0;) {
      const uint64_t item = *page + sizeof(BoltPage) + i * sizeof(BoltLeaf);
      const auto leaf = read<BoltLeaf>(item);
      const uint64_t bytes = uint64_t{leaf.key_bytes} + leaf.value_bytes;
      if (bytes > head_->page_bytes) throw std::out_of_range("no small bucket");
      std::string both;
      while (both.size() < bytes) both += read<char>(item + leaf.distance + both.size());
      items[both.substr(0, leaf.key_bytes)] = both.substr(leaf.key_bytes);
    }
    return items;
  }

  std::optional<uint64_t> root_of(std::string_view bucket) {
    read_head(0);
    read_head(head_ ? head_->page_bytes : getpagesize());
    if (!head_) throw std::out_of_range("no sound head");
    const std::optional<uint64_t> place = find_below(head_->buckets.root * head_->page_bytes, bucket);
    if (!place) return std::nullopt;
    const uint64_t root = read<BoltBucket>(*place).root;
    return root == 0 ? *place + sizeof(BoltBucket) : root * head_->page_bytes;
  }

  template <typename Plain>
  Plain read(uint64_t place) {
    Plain plain{};
    if (!file_.seekg(static_cast<std::streamoff>(place)).read(reinterpret_cast<char*>(&plain), sizeof plain))
      throw std::out_of_range("past the end");
    return plain;
  }

 private:
  void read_head(uint64_t page) {
    const auto head = read<BoltHead>(page + sizeof(BoltPage));
    if (checksum_of(head) == head.checksum && (!head_ || head.transaction > head_->transaction)) head_ = head;
  }

  // The start of a stored key, enough to compare it with `wanted`.
  std::string read_key(uint64_t place, size_t bytes, std::string_view wanted) {
    std::string key;
    while (key.size() < bytes && key.size() <= wanted.size()) key += read<char>(place + key.size());
    return key;
  }

  std::optional<uint64_t> find_below(uint64_t page, std::string_view key, int depth = 0) {
    const auto header = read<BoltPage>(page);
    if ((header.kind != kBoltLeafPage && header.kind != kBoltBranchPage) || depth > kMaxBoltDepth)
      throw std::out_of_range("no page of a tree");
    for (size_t i = header.items; i-- > 0;) {
      const uint64_t item = page + sizeof(BoltPage) + i * sizeof(BoltLeaf);
      if (header.kind == kBoltLeafPage) {
        const auto leaf = read<BoltLeaf>(item);
        if (read_key(item + leaf.distance, leaf.key_bytes, key) == key)
          return item + leaf.distance + leaf.key_bytes;
      } else if (const auto branch = read<BoltBranch>(item);
                 read_key(item + branch.distance, branch.key_bytes, key) <= key) {
        return find_below(branch.child * head_->page_bytes, key, depth + 1);
      }
    }
    return std::nullopt;
  }

  std::ifstream file_;
  std::optional<BoltHead> head_;
};

}  // namespace

std::optional<uint64_t> read_applied_index(const std::filesystem::path& data_dir) {
  BoltFile file(database_file(data_dir));
  try {
    const std::optional<uint64_t> place = file.find("meta", "consistent_index");
    return place ? be64toh(file.read<uint64_t>(*place)) : 0;
  } catch (const std::out_of_range&) {
    return std::nullopt;
  }
}

std::map<std::string, std::string> read_members(const std::filesystem::path& data_dir) {
  BoltFile file(database_file(data_dir));
  try {
    return file.list("members");
  } catch (const std::out_of_range&) {
    return {};
  }
}

DatabaseWriter::DatabaseWriter(const std::filesystem::path& path)
    : path_(path), file_(path, std::ios::binary) {
  std::filesystem::permissions(path,
                               std::filesystem::perms::owner_read | std::filesystem::perms::owner_write);
}

void DatabaseWriter::add(std::string key, std::string value) {
  constexpr size_t kLeafBytes = 16 << 10;  // It takes several pages, so that less of the last is wasted.
  if (item_bytes_ >= kLeafBytes) {
    leaves_.push_back(write_page(std::exchange(items_, {}), true));
    item_bytes_ = 0;
  }
  item_bytes_ += sizeof(BoltLeaf) + key.size() + value.size();
  items_.emplace_back(std::move(key), std::move(value));
}

// A branch must have two children at least.
void DatabaseWriter::end_bucket(std::string name) {
  constexpr size_t kMostChildren = 64;
  leaves_.push_back(write_page(std::exchange(items_, {}), true));
  item_bytes_ = 0;
  Items level = std::exchange(leaves_, {});
  while (level.size() > 1) {
    const Items below = std::exchange(level, {});
    const auto branches = static_cast<ptrdiff_t>((below.size() + kMostChildren - 1) / kMostChildren);
    const auto start = [&](ptrdiff_t branch) {
      return below.begin() + branch * std::ssize(below) / branches;
    };
    for (ptrdiff_t branch = 0; branch < branches; ++branch)
      level.push_back(write_page({start(branch), start(branch + 1)}, false));
  }
  buckets_.emplace_back(std::move(name), level[0].second + bytes_of(uint64_t{0}));
}

DatabaseWriter::Items::value_type DatabaseWriter::write_page(const Items& items, bool is_leaf,
                                                             bool has_buckets) {
  static_assert(sizeof(BoltLeaf) == sizeof(BoltBranch));
  std::string heads;
  std::string bodies;
  for (const auto& [key, value] : items) {
    const auto distance =
        static_cast<uint32_t>(items.size() * sizeof(BoltLeaf) - heads.size() + bodies.size());
    const auto key_bytes = static_cast<uint32_t>(key.size());
    heads += is_leaf ? bytes_of(BoltLeaf{has_buckets ? 1U : 0U, distance, key_bytes,
                                         static_cast<uint32_t>(value.size())})
                     : bytes_of(distance) + bytes_of(key_bytes) + value;
    bodies += is_leaf ? key + value : key;
  }
  const size_t page_bytes = getpagesize();
  const auto more_pages =
      static_cast<uint32_t>((sizeof(BoltPage) + heads.size() + bodies.size() - 1) / page_bytes);
  const BoltPage page{pages_, is_leaf ? kBoltLeafPage : kBoltBranchPage, static_cast<uint16_t>(items.size()),
                      more_pages};
  file_.seekp(static_cast<std::streamoff>(pages_ * page_bytes)) << bytes_of(page) << heads << bodies;
  pages_ += 1 + more_pages;
  return {items.empty() ? "" : items[0].first, bytes_of(page.number)};
}

// It has no list of free pages, as etcd's own has none.
void DatabaseWriter::finish() {
  constexpr uint64_t kMagicAndVersion = uint64_t{2} << 32 | 0xED0CDAED;
  const auto page_bytes = static_cast<uint32_t>(getpagesize());
  BoltHead head{kMagicAndVersion, page_bytes, 0, {pages_, 0}, UINT64_MAX};
  write_page(buckets_, true, true);
  head.pages = pages_;
  for (const uint64_t page : {0, 1}) {
    head.transaction = page;
    head.checksum = checksum_of(head);
    file_.seekp(static_cast<std::streamoff>(page * page_bytes))
        << bytes_of(BoltPage{page, kBoltHeadPage}) << bytes_of(head);
  }
  if (!file_.flush())
    throw std::system_error(errno, std::generic_category(), "cannot write " + path_.string());
  std::filesystem::resize_file(path_, pages_ * page_bytes);
  sync_path(path_);
}

}  // namespace ringcheck::coordinator
