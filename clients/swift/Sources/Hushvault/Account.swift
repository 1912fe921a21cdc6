import Foundation

/// One account on one phone. Keep it for as long as the password screen is shown, and then let go of it.
///
/// Calls may be made from any actor, and run one after another. Each call with a password is a guess, so disable
/// the button while one runs. A call throws `CancellationError` if its task is cancelled, and another error if the
/// library itself fails, as when there is no memory to stretch with. After either, see `watch`.
public final class Account: Sendable {
    private let session: RawSession

    /// Sends nothing, and throws `SetupError` if the credentials are for another name or fleet.
    ///
    /// - Parameters:
    ///   - name: What the app itself knows and remembers, never something that came with the credentials. Whoever
    ///     can change the name under which an app enrolls gets ten more guesses at its password.
    ///   - receiptFolder: Where the library keeps the receipt of a change, so that a restart in the middle of one costs no
    ///     guess. Give every account the same. Without it or `onReceipt`, a change of password, a reset and a repair are refused.
    ///   - storedReceipt: The last receipt, if the app stores them itself.
    ///   - onObstacle: Hears within two seconds why a call is still waiting, off the main thread.
    ///   - onReceipt: For such an app. It gets the receipt before a write leaves the phone, off the main thread, and must
    ///     have stored it when it returns.
    public init(
        client: Client,
        name: String,
        credentials: String,
        options: Options = Options(),
        receiptFolder: URL? = nil,
        storedReceipt: String? = nil,
        onObstacle: @escaping @Sendable (Obstacle) -> Void = { _ in },
        onReceipt: (@Sendable (String) -> Void)? = nil
    ) throws {
        session = try RawSession(
            client: client, name: name, credentials: credentials, options: options,
            receipts: RawReceipts(folder: receiptFolder?.path, stored: storedReceipt, listenerKeeps: onReceipt != nil),
            listener: Listener(onObstacle: onObstacle, onReceipt: onReceipt ?? { _ in }))
    }

    /// Take one just before you start each call that may be cancelled, outside its task.
    public func watch() -> Watch { Watch(raw: session.watch()) }

    /// Nil if every write is settled. An app that stores receipts itself stores this once the person has seen an outcome.
    public var receipt: String? { session.receipt() }

    /// After `ownChange`, when the call began whose new password is in force, in milliseconds since 1970. Nil if it is as it was.
    public var passwordSetAt: Int64? { session.passwordSetAt() }

    /// Says that the person has seen the latest outcome, so the folder need not keep a receipt that it has settled.
    public func acknowledge() async { await session.acknowledge() }

    /// Does all that needs no password. Start it when the screen appears: any other call takes over from it.
    public func prepare() async {
        await cancellable { try? await session.prepare(standBy: false, cancellation: $0) }
    }

    /// Prepares, and then probes the gateway for up to 15 s, so that the tap does not find it slow or dead.
    public func standBy() async {
        await cancellable { try? await session.prepare(standBy: true, cancellation: $0) }
    }

    /// Call this with the field's whole text after each change, so that the password is stretched before the tap.
    /// It returns at once and sends nothing. The call at the tap still takes the password itself.
    public func typed(_ field: Field, text: String) { try? session.typed(field: field, text: text) }

    /// Stores a key of 32 bytes under a password.
    public func enroll(password: String, key: Data) async throws -> Outcome {
        try await call(.enroll(password: password, key: key))
    }

    /// Makes one try. A wrong password costs one guess, and a right one none.
    public func recover(password: String) async throws -> Outcome {
        try await call(.recover(password: password))
    }

    /// Puts the same key under a new password. It costs one guess if `current` is wrong.
    public func changePassword(current: String, new: String) async throws -> Outcome {
        try await call(.changePassword(current: current, newPassword: new))
    }

    /// Puts a new key under the same password. It costs one guess if `password` is wrong.
    public func replaceKey(password: String, key: Data) async throws -> Outcome {
        try await call(.replaceKey(password: password, key: key))
    }

    /// Erases the record, and keeps the count of wrong guesses. It costs one guess if `password` is wrong.
    public func erase(password: String) async throws -> Outcome {
        try await call(.erase(password: password))
    }

    /// Replaces a forgotten password, for a phone that still holds the key. It costs no guess and returns none.
    public func resetPassword(key: Data, new: String) async throws -> Outcome {
        try await call(.resetPassword(key: key, newPassword: new))
    }

    /// A reset that also replaces a record with another pepper. Its token must have the claim `pepper_tag`.
    public func repair(key: Data, new: String) async throws -> Outcome {
        try await call(.repair(key: key, newPassword: new))
    }

    /// Whether the last call found the record in the fleet file's predecessor. If so, call `moveToSuccessor`.
    public func shouldMove() async -> Bool { await session.shouldMove() }

    /// Moves the record and its count from the predecessor. Success is `active`. It costs one guess if `password` is wrong.
    public func moveToSuccessor(password: String) async throws -> Outcome {
        try await call(.moveToSuccessor(password: password))
    }

    /// Erases the key and locks the name for good, without a password. Success is `locked`.
    public func delete() async throws -> Outcome {
        try await call(.delete)
    }

    /// Says how many guesses are left, and costs none.
    public func status() async throws -> Outcome {
        try await call(.status)
    }

    /// Learns the outcome of the write that a receipt is for. It takes no password, and costs no guess.
    public func resume(receipt: String) async throws -> Outcome {
        try await call(.resume(receipt: receipt))
    }

    /// Takes newer credentials, and keeps what is known of tries in doubt. For another name it throws `SetupError`.
    public func renew(credentials: String) async throws {
        try await session.renew(credentials: credentials)
    }

    private func call(_ request: RawRequest) async throws -> Outcome {
        let outcome = try await cancellable { try await session.call(request: request, cancellation: $0) }
        guard let outcome else { throw CancellationError() }
        return outcome
    }
}

func cancellable<T>(_ work: (RawCancellation) async throws -> T) async rethrows -> T {
    let cancellation = RawCancellation()
    return try await withTaskCancellationHandler { try await work(cancellation) } onCancel: { cancellation.cancel() }
}

/// Says what became of one call that was cancelled: the one that was started just after `Account.watch`.
public struct Watch: Sendable {
    fileprivate let raw: RawWatch

    /// Read this once the cancelled call has ended, and before the next. True means that it counts as `unknown`, and
    /// false as `refused`. The same call, made again after that, gives its result and costs no second guess.
    public var mayBeCommitted: Bool { raw.mayBeCommitted() }
}

private final class Listener: RawListener {
    private let onObstacle: @Sendable (Obstacle) -> Void
    private let onReceipt: @Sendable (String) -> Void

    init(onObstacle: @escaping @Sendable (Obstacle) -> Void, onReceipt: @escaping @Sendable (String) -> Void) {
        (self.onObstacle, self.onReceipt) = (onObstacle, onReceipt)
    }

    func tell(obstacle: Obstacle) { onObstacle(obstacle) }

    func keep(receipt: String) { onReceipt(receipt) }
}

extension Outcome {
    /// Whether the record has another pepper, which is what `Account.repair` is for.
    public var isOtherPepper: Bool {
        if case .denied(let reason) = self { reason == Obstacle.otherPepper.reason } else { false }
    }
}

extension Obstacle {
    /// In English, for a person.
    public var reason: String { rawObstacleReason(obstacle: self) }
}

extension Weakness {
    /// In English, for a person.
    public var reason: String { rawWeaknessReason(weakness: self) }
}
