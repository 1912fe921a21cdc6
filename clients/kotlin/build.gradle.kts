// The Android library. Run `package` first: it makes the bindings and the native libraries under generated/.

plugins {
    id("com.android.library") version "8.13.0"
    id("org.jetbrains.kotlin.android") version "2.4.20"
}

group = "hushvault"
version = "0.1.0"

android {
    namespace = "hushvault"
    compileSdk = 36
    defaultConfig {
        minSdk = 28
        consumerProguardFiles("proguard-rules.pro")
    }
    compileOptions {
        sourceCompatibility = JavaVersion.VERSION_17
        targetCompatibility = JavaVersion.VERSION_17
    }
    sourceSets["main"].apply {
        kotlin.srcDir("generated/kotlin")
        jniLibs.srcDir("generated/jniLibs")
    }
}

kotlin.jvmToolchain(17)

dependencies {
    api("net.java.dev.jna:jna:5.17.0@aar")
    implementation("org.jetbrains.kotlinx:kotlinx-coroutines-core:1.10.2")
}
