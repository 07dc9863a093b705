# A package took its builder's umask

State: fixed

Found by a tester of access and packaging (a model). Built under umask 027, it hid its examples and documents from users.

**Cause.** CMake made the folders on the way with no mode of their own.

**Fix.** CPack sets all staged folders to 0755, and `cmake --install` sets ringcheck's own. `CMAKE_INSTALL_DEFAULT_DIRECTORY_PERMISSIONS` did not help, since the umask still narrows it.
The portable archive had the same flaw through `cp -r`, and now sets its modes in `tar`. No cost.

**Test.** `test_every_user_may_read_it_whatever_the_builders_umask`, for the package.
