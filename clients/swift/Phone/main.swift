// The phone of clients/cases/README.md, with the requests for a native library.

import Foundation
import Hushvault
import Synchronization

final class Told: Sendable {
    let obstacles = Mutex<[Obstacle]>([])
}

final class Kept: Sendable {
    let receipt = Mutex("none")
}

final class Unmasking: HttpStack {
    func post(url: String, body: Data) async throws -> Data {
        try await URLSessionStack().post(url: url.replacingOccurrences(of: ".invalid", with: ""), body: body)
    }
}

actor Phone {
    var client: Client!
    var account: Account!
    var started: Task<[String], Error>!
    var watch: Watch!
    var latest: Outcome!
    var stack: HttpStack?
    var folder: URL?
    var told = Told()
    let kept = Kept()

    func obey(_ fields: [String]) async throws -> [String] {
        let padded = fields + ["", ""]
        let (first, second) = (padded[1], padded[2])
        switch fields[0] {
        case "account": try signIn(fleet: first, name: second, credentials: fields[3], deadlineMs: fields[4], stored: padded[5])
        case "prepare": await account.prepare()
        case "enroll": return show(try await account.enroll(password: first, key: bytes(second)))
        case "recover": return show(try await account.recover(password: first))
        case "status": return show(try await account.status())
        case "change_password": return show(try await account.changePassword(current: first, new: second))
        case "replace_key": return show(try await account.replaceKey(password: first, key: bytes(second)))
        case "erase": return show(try await account.erase(password: first))
        case "reset_password": return show(try await account.resetPassword(key: bytes(first), new: second))
        case "repair": return show(try await account.repair(key: bytes(first), new: second))
        case "delete": return show(try await account.delete())
        case "move": return show(try await account.moveToSuccessor(password: first))
        case "should_move": return ["\(await account.shouldMove())"]
        case "resume": return show(try await account.resume(receipt: first))
        case "receipt": return [kept.receipt.withLock { $0 }]
        case "acknowledge": await account.acknowledge()
        case "folder": folder = first.isEmpty ? nil : URL(fileURLWithPath: first)
        case "unsettled": return [account.receipt ?? "none"]
        case "refresh": return [try await client.refresh().map(hex) ?? "none"]
        case "adopt": try client.adopt(kept: bytes(first))
        case "generation":
            let (earlier, options) = (Array(fields.dropFirst(3)), Options(site: 0, deadlineMs: 60_000))
            switch try await client.nameInGeneration(name: first, generation: Int32(second)!, earlier: earlier, options: options) {
            case .confirmed(let name): return ["confirmed", hex(Data(name.utf8))]
            case .failed(let outcome): return show(outcome)
            }
        case "told": return ["told"] + told.obstacles.withLock { $0.map(snakeCase) }
        case "typed": account.typed(first == "new" ? .new : .current, text: second)
        case "renew": try await account.renew(credentials: first)
        case "start", "withhold":
            watch = account.watch()
            started = Task { try await obey(Array(fields.dropFirst())) }
            // The task cannot run before this actor is free.
            if fields[0] == "withhold" { started.cancel() }
        case "join": _ = await started.result
        case "cancel":
            started.cancel()
            _ = await started.result
            return [watch.mayBeCommitted ? "unknown" : "refused"]
        case "stack": stack = first == "own" ? Unmasking() : nil
        case "weakness": return [checkPassword(password: first, leastBits: UInt32(second))?.reason ?? "ok"]
        case "post": _ = try? await URLSessionStack().post(url: first, body: Data([0]))
        case "halved": return ["impossible"]
        case "printed": return ["\(latest!)"]
        case "vector":
            let numbers = fields[5...7].map { UInt32($0)! }
            let cost = Stretching(memoryKib: numbers[0], passes: numbers[1], lanes: numbers[2])
            return rawVector(
                fleet: first, name: second, pepper: fields.dropFirst(8).first, password: fields[3], cost: cost, key: bytes(fields[4]))
        default: fatalError("no such request: \(fields[0])")
        }
        return ["ok"]
    }

    func signIn(fleet: String, name: String, credentials: String, deadlineMs: String, stored: String) throws {
        told = Told()
        if !fleet.isEmpty { client = try Client(fleetJson: fleet, http: stack, allowTestFleets: true) }
        let options = Options(site: 0, deadlineMs: UInt32(deadlineMs)!)
        let keep: @Sendable (String) -> Void = { [kept] receipt in kept.receipt.withLock { $0 = receipt } }
        account = try Account(
            client: client, name: name, credentials: credentials, options: options, receiptFolder: folder,
            storedReceipt: stored == "unsaved" ? nil : stored,
            onObstacle: { [told] obstacle in told.obstacles.withLock { $0.append(obstacle) } },
            onReceipt: stored == "unsaved" ? nil : keep)
    }

    func show(_ outcome: Outcome) -> [String] {
        latest = outcome
        return switch outcome {
        case .enrolled(let left): ["enrolled", "\(left)"]
        case .exists: ["exists"]
        case .changed: ["changed"]
        case .erased: ["erased"]
        case .key(let key, let left): ["key", hex(key), "\(left)"]
        case .wrong(let left, let isOutdated): ["wrong", "\(left)"] + (isOutdated ? ["outdated"] : [])
        case .active(let left): ["active", "\(left)"]
        case .locked: ["locked"]
        case .noAccount: ["no_account"]
        case .refused(let obstacle): ["refused", snakeCase(obstacle)]
        case .unknown(let obstacle): ["unknown", snakeCase(obstacle)]
        case .denied: outcome.isOtherPepper ? ["denied", "other_pepper"] : ["denied"]
        case .invalid: ["invalid"]
        }
    }
}

func bytes(_ hex: String) -> Data {
    Data(stride(from: 0, to: hex.count, by: 2).map { UInt8(hex.dropFirst($0).prefix(2), radix: 16)! })
}

func hex(_ bytes: Data) -> String {
    bytes.map { String(format: "%02x", $0) }.joined()
}

func snakeCase(_ obstacle: Obstacle) -> String {
    "\(obstacle)".map { $0.isUppercase ? "_" + $0.lowercased() : String($0) }.joined()
}

let phone = Phone()
while let line = readLine() {
    let reply: [String]
    do {
        reply = try await phone.obey(line.components(separatedBy: "\t"))
    } catch SetupError.Denied {
        reply = ["denied"]
    } catch is SetupError {
        reply = ["invalid"]
    } catch {
        reply = ["threw"]
    }
    FileHandle.standardOutput.write(Data((reply.joined(separator: "\t") + "\n").utf8))
}
