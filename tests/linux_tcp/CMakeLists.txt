add_executable(test_linux_tcp agreement_test.cc subjects.cc tun_test.cc)
target_link_libraries(test_linux_tcp PRIVATE ff_lab GTest::gtest)
gtest_discover_tests(test_linux_tcp DISCOVERY_MODE PRE_TEST PROPERTIES LABELS kernel)
