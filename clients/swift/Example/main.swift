// Turns a backup on, loses the phone, mistypes, and restores. The README says how to run it.

import Foundation
import Hushvault

// On iOS, take a folder in Application Support, and set its isExcludedFromBackup.
let folder = FileManager.default.temporaryDirectory.appendingPathComponent(UUID().uuidString).path
let client = try Client(fleetJson: String(contentsOfFile: CommandLine.arguments[1], encoding: .utf8))
let phone = { (it: String) in
    Backup(client: client, name: CommandLine.arguments[2], store: folderStore(path: "\(folder)/\(it)"), credentials: { _ in
        Grant(credentials: ProcessInfo.processInfo.environment["HUSHVAULT_TOKEN"]!)  // Ask your account service.
    })
}

print("4821:", checkPassword(password: "4821")?.reason ?? "good")
let key = try await phone("old").turnOn(password: "plum-tree-41").key

let backup = phone("new")
Task { await backup.prepare() }  // When the screen appears.
for typed in ["plum-tree-14", "plum-tree-41"] {
    backup.typed(.current, text: typed)  // After each key.
    do {
        print(try await backup.restore(password: typed).key == key ? "The key is back." : "Another key.")
    } catch let setback as Setback {
        print(setback.guessesLeft.map { "Wrong password. \($0) tries left." } ?? setback.reason)
    }
}
try FileManager.default.removeItem(atPath: folder)
