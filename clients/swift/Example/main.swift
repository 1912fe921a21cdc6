// Turns a backup on, loses the phone, mistypes, and restores. The README says how to run it.

import Foundation
import Hushvault

/// A real app uses the keychain, with kSecAttrAccessibleAfterFirstUnlockThisDeviceOnly.
final class Keychain: SecureStore, @unchecked Sendable {
    private let lock = NSLock()
    private var items: [String: String] = [:]
    func getItem(item: String) -> String? { lock.withLock { items[item] } }
    func setItem(item: String, text: String) { lock.withLock { items[item] = text } }
}

let client = try Client(fleetJson: String(contentsOfFile: CommandLine.arguments[1], encoding: .utf8))
let phone = {
    Backup(client: client, name: CommandLine.arguments[2], store: Keychain(), credentials: { _ in
        Grant(credentials: ProcessInfo.processInfo.environment["HUSHVAULT_TOKEN"]!)  // Ask your account service.
    })
}

print("4821:", checkPassword(password: "4821")?.reason ?? "good")
let key = try await phone().turnOn(password: "plum-tree-41").key

let backup = phone()
Task { await backup.prepare() }  // When the screen appears.
for typed in ["plum-tree-14", "plum-tree-41"] {
    backup.typed(.current, text: typed)  // After each key.
    do {
        print(try await backup.restore(password: typed).key == key ? "The key is back." : "Another key.")
    } catch let setback as Setback {
        print(setback.guessesLeft.map { "Wrong password. \($0) tries left." } ?? setback.reason)
    }
}
