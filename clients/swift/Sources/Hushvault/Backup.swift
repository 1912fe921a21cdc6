import Foundation

extension Setback: Error {}

/// The vault holds this key. Printing it shows only the key's length.
public struct On: Sendable {
    public let key: Data
    public let guessesLeft: Int32
}

/// One person's backup key on one device. `docs/apps.md` says what each call does.
///
/// Calls may be made from any actor, and run one after another. One that is not done throws a `Setback`, or
/// `CancellationError`. The app may be killed, or cancel a call, at any step.
public final class Backup: Sendable {
    private let raw: RawBackup

    /// - Parameters:
    ///   - name: What the app itself knows, never something that came from the account service.
    ///   - passwordCheck: Stores what `checkPassword` needs. Whoever reads the store can then test passwords without limit.
    ///   - onObstacle: Hears within two seconds why a call is still waiting, off the main thread.
    ///   - credentials: Asks the account service. If it gets a number, the person gives up their backup: if that is still
    ///     their generation, the service first deletes its name and raises it.
    public init(
        client: Client,
        name: String,
        store: SecureStore,
        options: Options = Options(),
        passwordCheck: Bool = false,
        onObstacle: (@Sendable (Obstacle) -> Void)? = nil,
        credentials: @escaping @Sendable (_ startOver: Int32?) async throws -> Grant
    ) {
        let app = App(credentials: credentials, onObstacle: onObstacle)
        raw = RawBackup(client: client, name: name, store: store, options: options, passwordCheck: passwordCheck, app: app)
    }

    /// Does all that needs no password. Start it when a password screen appears: any other call takes over from it.
    public func prepare() async { await cancellable { try? await raw.prepare(cancellation: $0) } }

    /// Takes a field's whole text after each change, to stretch it before the tap. It sends nothing, and needs `prepare`.
    public func typed(_ field: Field, text: String) { try? raw.typed(field: field, text: text) }

    /// Gives the key to encrypt under. Call it before each upload.
    public func status() async throws -> On { try await call(.status).on }

    /// Every key that this device has held, the latest first.
    public func keys() async throws -> [Data] { try await call(.keys).keys }

    public func turnOn(password: String) async throws -> On { try await call(.turnOn, password).on }

    /// A wrong password costs a guess.
    public func restore(password: String) async throws -> On { try await call(.restore, password).on }

    public func changePassword(to new: String) async throws -> On { try await call(.changePassword, new).on }

    /// If this device lacks the vault's key, this has it **destroyed**, and a new one takes its place.
    public func startOver(password: String) async throws -> On { try await call(.startOver, password).on }

    /// A miss costs no guess.
    public func checkPassword(_ password: String) async throws { _ = try await call(.checkPassword, password) }

    /// A wrong password costs a guess.
    public func turnOff(password: String) async throws { _ = try await call(.turnOff, password) }

    public func recoveryCode() async throws -> String { try await call(.recoveryCode).text }

    public func restoreWithCode(_ typed: String) async throws -> Data { try await call(.restoreWithCode, typed).keys[0] }

    /// `secret` is the 32 bytes from a passkey's PRF.
    public func wrapForPasskey(secret: Data) async throws -> String { try await call(.wrapForPasskey, "", secret).text }

    public func restoreWithPasskey(wrapped: String, secret: Data) async throws -> Data {
        try await call(.restoreWithPasskey, wrapped, secret).keys[0]
    }

    private func call(_ call: RawBackupCall, _ text: String = "", _ secret: Data = Data()) async throws -> RawReport {
        let report = try await cancellable { try await raw.call(call: call, text: text, secret: secret, cancellation: $0) }
        guard let report else { throw CancellationError() }
        if let setback = report.setback { throw setback }
        return report
    }
}

extension RawReport {
    fileprivate var on: On { On(key: keys[0], guessesLeft: guessesLeft) }
}

private final class App: RawApp {
    private let credentials: @Sendable (Int32?) async throws -> Grant
    private let onObstacle: (@Sendable (Obstacle) -> Void)?

    init(credentials: @escaping @Sendable (Int32?) async throws -> Grant, onObstacle: (@Sendable (Obstacle) -> Void)?) {
        self.credentials = credentials
        self.onObstacle = onObstacle
    }

    func grant(startOver: Int32?) async throws -> Grant { try await credentials(startOver) }

    func tell(obstacle: Obstacle) { onObstacle?(obstacle) }
}

extension Outcome {
    /// For `denied` and `invalid`, a word that an app can branch on and translate.
    public var code: String? {
        switch self {
        case .denied(let reason): rawCode(isDenied: true, reason: reason)
        case .invalid(let reason): rawCode(isDenied: false, reason: reason)
        default: nil
        }
    }
}
