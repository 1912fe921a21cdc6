// The phone of clients/cases/backup.py, whose README has the requests.

import Foundation
import Hushvault
import Synchronization

#if canImport(FoundationNetworking)
import FoundationNetworking
#endif

/// The script is both the secure store and the account service.
final class Script: SecureStore {
    let url: URL
    let locks: String

    init(_ address: String, _ locks: String) {
        url = URL(string: "http://\(address)/")!
        self.locks = locks
    }

    func lockFolder() -> String? { locks }

    func ask(_ fields: String...) throws -> [String] {
        var request = URLRequest(url: url)
        (request.httpMethod, request.httpBody) = ("POST", Data(fields.joined(separator: "\t").utf8))
        let (answer, ended) = (Answer(), DispatchSemaphore(value: 0))
        URLSession.shared.dataTask(with: request) { body, _, _ in
            answer.body.withLock { $0 = body }
            ended.signal()
        }.resume()
        ended.wait()
        guard let body = answer.body.withLock({ $0 }), !body.isEmpty else { throw URLError(.badServerResponse) }
        return Array(String(decoding: body, as: UTF8.self).components(separatedBy: "\t").dropFirst())
    }

    func getItem(item: String) throws -> String? { try ask("get", item).first }

    func setItem(item: String, text: String) throws { _ = try ask("set", item, text) }
}

final class Answer: Sendable {
    let body = Mutex<Data?>(nil)
}

func bytes(_ hex: String) -> Data { Data(stride(from: 0, to: hex.count, by: 2).map { UInt8(hex.dropFirst($0).prefix(2), radix: 16)! }) }
func shown(_ key: Data) -> String { key.map { String(format: "%02x", $0) }.joined() }
func shown(_ on: On) -> String { "\(shown(on.key)) \(on.guessesLeft)" }

func begin(_ fields: [String]) throws -> Backup {
    let (script, options) = (Script(fields[3], fields[6]), Options(site: 0, deadlineMs: UInt32(fields[4])))
    return Backup(
        client: try Client(fleetJson: fields[1]), name: fields[2], store: script, options: options, passwordCheck: fields[5] == "checks",
        credentials: { startOver in
            let grant = try script.ask("grant", startOver.map { "\($0)" } ?? "")
            return Grant(credentials: grant[0], generation: Int32(grant[1])!, earlier: Array(grant[2...]))
        })
}

func obey(_ backup: Backup, _ request: String, _ first: String, _ second: String) async throws -> String {
    switch request {
    case "backup": break
    case "prepare": await backup.prepare()
    case "typed": backup.typed(first == "new" ? .new : .current, text: second)
    case "status": return shown(try await backup.status())
    case "keys": return try await backup.keys().map(shown).joined(separator: " ")
    case "turn_on": return shown(try await backup.turnOn(password: first))
    case "restore": return shown(try await backup.restore(password: first))
    case "change_password": return shown(try await backup.changePassword(to: first))
    case "start_over": return shown(try await backup.startOver(password: first))
    case "check_password": try await backup.checkPassword(first)
    case "turn_off": try await backup.turnOff(password: first)
    case "recovery_code": return try await backup.recoveryCode()
    case "restore_with_code": return shown(try await backup.restoreWithCode(first))
    case "wrap_for_passkey": return try await backup.wrapForPasskey(secret: bytes(first))
    case "restore_with_passkey": return shown(try await backup.restoreWithPasskey(wrapped: first, secret: bytes(second)))
    default: fatalError("no such request: \(request)")
    }
    return ""
}

var backup: Backup!
while let line = readLine() {
    let fields = line.components(separatedBy: "\t") + ["", ""]
    if fields[0] == "backup" { backup = try begin(fields) }
    let reply: String
    do {
        reply = "done " + (try await obey(backup, fields[0], fields[1], fields[2]))
    } catch let it as Setback {
        reply = "\(it.next == .setPassword ? "set_password" : "\(it.next)") \(it.code) \(it.guessesLeft.map { "\($0)" } ?? "")"
    }
    FileHandle.standardOutput.write(Data((reply + "\n").utf8))
}
