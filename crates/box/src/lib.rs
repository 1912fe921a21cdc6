//! The box's body: TLS, disk, chip, metrics. It carries events to the core and effects away.
