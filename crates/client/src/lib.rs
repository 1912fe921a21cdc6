//! What an app links to enroll and recover a backup key.
