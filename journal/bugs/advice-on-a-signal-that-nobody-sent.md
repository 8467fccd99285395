# Advice on a signal that no user had sent

`pset run` signals its launchers at every end. One whose daemon had yet to hear the job's status then printed "signal it again to stop it",
in a run that was sound. Now only a launcher that is started by hand says that.
