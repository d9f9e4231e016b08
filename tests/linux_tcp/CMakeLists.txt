add_executable(test_linux_tcp agreement_test.cc subjects.cc tun_test.cc)
target_link_libraries(test_linux_tcp PRIVATE ff_lab GTest::gtest)
target_compile_definitions(test_linux_tcp PRIVATE SOURCE_DIR="${PROJECT_SOURCE_DIR}")
# Of the live scripts, only those in which no timer of the kernel's is near.
gtest_discover_tests(test_linux_tcp DISCOVERY_MODE PRE_TEST PROPERTIES LABELS kernel
                     TEST_FILTER "Tun.*:Recorded/*:*.OnlyTheRightAckRefuses/*:*.UnreachableEndsAnAttempt/*")
add_test(NAME linux_tcp.live CONFIGURATIONS strict COMMAND test_linux_tcp --gtest_filter=Live/*)
has_strict_form(linux_tcp.live)
