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
    uint64_t hash = 0xcbf29ce484222325;
    for (size_t i = 0; i < offsetof(BoltHead, checksum); ++i)
      hash = (hash ^ reinterpret_cast<const uint8_t*>(&head)[i]) * 0x100000001b3;
    if (hash == head.checksum && (!head_ || head.transaction > head_->transaction)) head_ = head;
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

}  // namespace ringcheck::coordinator
