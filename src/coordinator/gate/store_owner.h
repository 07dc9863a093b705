// Tells whose a stopped etcd's store is. etcd runs as the member that its log names, under any index, and the
// folder's own file `index` does not go with a bare store. Thread-safe.
#pragma once

#include <filesystem>

namespace ringcheck::coordinator {

// Throws InputError if the store is another coordinator's. One that cannot be read passes.
void require_own_store(const std::filesystem::path& data_dir, int index);

}  // namespace ringcheck::coordinator
