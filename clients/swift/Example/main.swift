// Sets a backup password, loses the phone, mistypes, and recovers. The README says how to run it.

import Foundation
import Hushvault

let fleetFile = CommandLine.arguments[1]
let name = CommandLine.arguments[2]
let credentials = ProcessInfo.processInfo.environment["HUSHVAULT_TOKEN"]!
let client = try Client(fleetJson: String(contentsOfFile: fleetFile, encoding: .utf8))
let receipts = URL(fileURLWithPath: "out/receipts")  // On a phone, a folder in Application Support.
let key = Data((0..<32).map { _ in UInt8.random(in: 0...255) })

print("4821:", checkPassword(password: "4821")?.reason ?? "good")
let oldPhone = try Account(client: client, name: name, credentials: credentials, receiptFolder: receipts)
switch try await oldPhone.enroll(password: "plum-tree-41", key: key) {
case .enrolled(let guessesLeft) where guessesLeft < 10:
    print("Warning: wrong passwords were tried on this account before. Tries left: \(guessesLeft).")
case let other: print(other)
}

let account = try Account(client: client, name: name, credentials: credentials, receiptFolder: receipts) { print("Still trying:", $0.reason) }
Task { await account.prepare() }  // When the screen appears.
for typed in ["plum-tree-14", "plum-tree-41"] {
    account.typed(.current, text: typed)  // After each key.
    switch try await account.recover(password: typed) {
    case .key(let recovered, _): print(recovered == key ? "The key is back." : "Another key.")
    case .wrong(let guessesLeft, _): print("Wrong password. \(guessesLeft) tries left.")
    case let other: print(other)
    }
    await account.acknowledge()
}
