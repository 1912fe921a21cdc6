// swift-tools-version: 6.0
// The bindings and the Rust library are not in the repository: `package` makes them, and on Linux `check` does.

import PackageDescription

#if os(Linux)
let rust = Target.systemLibrary(name: "HushvaultFFI")
#else
let rust = Target.binaryTarget(name: "HushvaultFFI", path: "HushvaultFFI.xcframework")
#endif

let package = Package(
    name: "Hushvault",
    platforms: [.iOS(.v15), .macOS(.v12)],
    products: [.library(name: "Hushvault", targets: ["Hushvault"])],
    targets: [
        rust,
        .target(name: "Hushvault", dependencies: ["HushvaultFFI"]),
        .executableTarget(name: "Example", dependencies: ["Hushvault"], path: "Example"),
    ]
)

// It needs a function that only the library of `check` has.
if Context.environment["HUSHVAULT_PHONE"] != nil {
    package.targets.append(.executableTarget(name: "Phone", dependencies: ["Hushvault"], path: "Phone", exclude: ["Backup"]))
    package.targets.append(.executableTarget(name: "BackupPhone", dependencies: ["Hushvault"], path: "Phone/Backup"))
}
