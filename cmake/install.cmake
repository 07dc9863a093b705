# `cmake --install`, and the Debian package that scripts/package makes of the same files.
include(GNUInstallDirs)

set(data_folder ${CMAKE_INSTALL_DATADIR}/ringcheck)
install(TARGETS ringcheck)
# Named by themselves, these get their modes whatever the umask.
install(DIRECTORY DESTINATION ${data_folder})
install(DIRECTORY DESTINATION ${CMAKE_INSTALL_DOCDIR})
install(DIRECTORY examples editors DESTINATION ${data_folder})
install(FILES README.md CHANGELOG.md TYPE DOC)
install(DIRECTORY docs TYPE DOC)
install(DIRECTORY packaging/systemd/ DESTINATION lib/systemd/system)
install(FILES packaging/sysusers.conf DESTINATION lib/sysusers.d RENAME ringcheck.conf)

# The program writes its own completion scripts.
function(install_completion shell folder name)
  set(script ${PROJECT_BINARY_DIR}/completion.${shell})
  install(CODE "execute_process(COMMAND \"$<TARGET_FILE:ringcheck>\" completion ${shell} OUTPUT_FILE \"${script}\"
                                COMMAND_ERROR_IS_FATAL ANY)")
  install(FILES ${script} DESTINATION ${CMAKE_INSTALL_DATADIR}/${folder} RENAME ${name})
endfunction()
install_completion(bash bash-completion/completions ringcheck)
install_completion(fish fish/vendor_completions.d ringcheck.fish)

set(CPACK_GENERATOR DEB)
set(CPACK_PACKAGE_CONTACT "The ringcheck project")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "distributed model checker for RDMA ring protocols")
set(CPACK_DEBIAN_PACKAGE_DESCRIPTION
    "Explores every execution of a ring protocol on a model of an RDMA fabric, on\n\
one machine or on a cluster, and answers with safe or a shortest trace.")
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
# Only coordinators run etcd.
set(CPACK_DEBIAN_PACKAGE_RECOMMENDS "etcd-server (>= 3.4.22)")
set(CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA ${PROJECT_SOURCE_DIR}/packaging/debian/postinst
                                       ${PROJECT_SOURCE_DIR}/packaging/debian/prerm)
set(CPACK_DEBIAN_PACKAGE_CONTROL_STRICT_PERMISSION ON)
set(CPACK_PRE_BUILD_SCRIPTS ${PROJECT_SOURCE_DIR}/cmake/open_folders.cmake)
set(CPACK_STRIP_FILES ON)
include(CPack)
