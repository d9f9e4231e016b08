# What `cmake --install` puts in place, and the Debian package that `cpack -G DEB` makes of it.
include(GNUInstallDirs)
set(shared_dir ${CMAKE_INSTALL_DATADIR}/flowfabric)

install(TARGETS flowfabric flowfabric-lab)
install(DIRECTORY scenarios packaging/bird packaging/container packaging/examples packaging/kubernetes
                  packaging/wireshark
        DESTINATION ${shared_dir}
        PATTERN make-context EXCLUDE)
install(PROGRAMS packaging/container/make-context DESTINATION ${shared_dir}/container)
install(FILES packaging/alerts.yml packaging/dashboard.json DESTINATION ${shared_dir})
install(DIRECTORY packaging/systemd/ DESTINATION lib/systemd/system)
install(FILES packaging/sysusers.conf DESTINATION lib/sysusers.d RENAME flowfabric.conf)
install(FILES packaging/flowfabric.1 DESTINATION ${CMAKE_INSTALL_MANDIR}/man1)
install(DIRECTORY docs/ DESTINATION ${CMAKE_INSTALL_DOCDIR} PATTERN known-issues EXCLUDE)
install(FILES CHANGELOG.md DESTINATION ${CMAKE_INSTALL_DOCDIR})
install(FILES LICENSE DESTINATION ${CMAKE_INSTALL_DOCDIR} RENAME copyright)
install(CODE "set(doc_dir ${CMAKE_INSTALL_DOCDIR})\nset(shared_dir ${shared_dir})")
install(SCRIPT cmake/installed_links.cmake)

set(CPACK_GENERATOR DEB)
set(CPACK_STRIP_FILES ON)
set(CPACK_PACKAGE_CONTACT "the flowfabric authors")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "anycast load balancer that keeps connections when a site fails")
set(CPACK_PACKAGE_DESCRIPTION [[
Forwarders take packets sent to an anycast address and tunnel them to servers
in any site. Each connection's server is recorded in a majority of the sites,
so that any other site can carry the connection on.]])
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION net)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_PACKAGE_DEPENDS "systemd | systemd-sysusers")
# Not recommended, since apt would then start an etcd on every node.
set(CPACK_DEBIAN_PACKAGE_SUGGESTS "bird2, etcd-server, iproute2, nftables")
set(CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA
    ${PROJECT_SOURCE_DIR}/packaging/debian/preinst ${PROJECT_SOURCE_DIR}/packaging/debian/postinst
    ${PROJECT_SOURCE_DIR}/packaging/debian/prerm)
set(CPACK_DEBIAN_PACKAGE_CONTROL_STRICT_PERMISSION ON)
include(CPack)
