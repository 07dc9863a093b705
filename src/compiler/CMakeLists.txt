find_library(LLVM_LIBRARY LLVM-14 REQUIRED)
find_path(LLVM_INCLUDE_DIR llvm-c/LLJIT.h PATHS /usr/lib/llvm-14/include REQUIRED NO_DEFAULT_PATH)
ringcheck_layer(compiler rc_merge ${LLVM_LIBRARY})
target_include_directories(rc_compiler SYSTEM PRIVATE ${LLVM_INCLUDE_DIR})
